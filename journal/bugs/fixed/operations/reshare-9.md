# reshare-9: one failed read keeps a returning member from its share

**How it showed.** In [a model's review](../../../measurements/master-reshare-review.md), by reading. No release had it.

**Cause.** A signing key whose read fails its checksum counts as lost, and the member opened each result of a reshare once. A snapshot then made that permanent: it erased the retained copy of the key if its own read failed.

**Fix.** A member without its share tries again at the intervals of the other key reads, from 1 to 60 s. A timer starts that, since no block may follow while the member is needed for a quorum. A retained key that does not read stays on disk.

**Limit.** The first snapshot of the new epoch copies the signing key out of the old roster's file, and erases that file. If that one read fails its checksum, the key is lost, and the member needs another reshare.
Keeping the file would keep an old share, which is worse.

**Tests.** `a_returning_server_reads_its_signing_key_again_without_a_restart` and `retained_signing_key_outlasts_a_failed_read` failed without the fixes.
