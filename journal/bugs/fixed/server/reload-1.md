# reload-1: After a run without keys, a lost journal file let a server sign twice

Found by a model-run test of four servers in an outage. One started while reads of `roster.key` failed with EIO, and then lost the journal file of a view in which it had proposed a block. Once it could read its keys, with or without a restart, it logged no lost view and signed another block in that view.

**Cause.** `votes/synced-sizes` covers one partition, and the first sync of the follower's partition replaced the sizes of the one with votes. Also, only the start of a process looked for missing files: an engine opens only the files that exist.

**Fix.** A follower's partition is not recorded. Each listing of the recorded partition, which every engine does before it signs, first looks for missing writes as a start does.

**Cost.** The start of an engine reads each file of its journal twice more. A missing file of a follower's journal, which holds no vote, is no longer reported at a start.

**Tests.** In `qcf-consensus/tests/vote_journal.rs`: `missing_file_loses_its_view_at_a_start_after_a_run_without_keys` and `missing_file_or_partition_loses_its_view_at_the_start_of_an_engine`.
