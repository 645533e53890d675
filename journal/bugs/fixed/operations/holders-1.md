# holders-1: an older mixing key with too few holders refuses sends unnoticed

**Found by** a model's reading, after [core-104](../mixing/core-104.md).

**Cause.** The metrics described only the latest key, and `qcf status` only the keys of unfinished batches. The previous key still takes the sends of up to 100 minutes.

**Fix.** A server reports each key in use that has too few holders. `qcf status` names one that f + 1 servers report, and `QcfMixingKeyUnusable` fires.

**Tests.** `older_key_with_too_few_holders_is_unusable`, the test of liars in `mixing_health.rs`, and `packaging/test_alerts.py`.
