# server-7: Two kinds of missing journal file went unnoticed

Found by a model's reading of the fix of [known-11](known-11.md). The first was then shown by the test below, and neither on running servers.

**Cause.** Any missing file before the oldest remaining one was taken for pruned, even that of a view that was not final. And after one loss, the start cleared
all of `synced-sizes`, and so could not notice another.

**Fix.** A file counts as pruned only if one that is over 16 views newer exists, as the engine's pruning requires. A repair lowers the recorded sizes to the actual ones, and
keeps the rest. There is no cost.

A model-run test of power losses also showed the opposite: a record from two changes earlier named a removed journal, and four servers logged lost votes in an epoch that
had ended. Such a record is now ignored if a later epoch has a journal (`record_of_a_removed_epoch_loses_no_view`).

**Test.** `missing_file_loses_its_view_unless_the_engine_can_have_pruned_it` in `qcf-consensus`.
