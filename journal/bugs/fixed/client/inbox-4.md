# inbox-4: one harmless flipped bit kept an earlier profile from being upgraded

**Found by** a model-run test of the fix for [client-2](client-2.md), which had caused it.

**How it showed.** About one flip in five left a profile usable in the earlier release, and made every command of this one fail.

**Cause.** The upgrade refused any finding of SQLite's integrity check, so that its manifest could not omit a hidden row.

**Fix.** After a finding, the upgrade checks that no index has more rows than the table, rewrites the file, derives each row's table and index from its sealed value, and rebuilds the indexes (`profile/migration/repair.rs`). A damaged queued page no longer fails it either. A file that has lost a row, or has both a damaged structure and a damaged row, is still refused.

**Cost.** None for an intact file.

**Tests.** `tests::damage::upgrade_repairs_a_damaged_structure_and_hides_no_reply` in `qcf-client`.
