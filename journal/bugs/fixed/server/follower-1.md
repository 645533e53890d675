# follower-1: a read error of `synced-sizes` at a start hid a later loss of a vote file

**Found by** a model-run test of the fix for [reload-1](reload-1.md).

**How it showed.** In an outage, a server started while `roster.key` and `synced-sizes` both gave EIO. It then lost a journal file, and read its keys again.
It missed the loss in 3 of 3 runs, and signed a second block for that view in 2.

**Cause.** The record was read once, and a read error gave an empty one.

**Fix.** While the record is empty, each listing of a partition reads it again.

**Cost.** One small read at an engine's start. For a record that stays unreadable, see [recheck-5](../../open/server/recheck-5.md).

**Test.** `missing_file_loses_its_view_if_the_record_was_unreadable_at_the_start` in `qcf-consensus`.
