# recheck-5: a lost write beside a missing or damaged `synced-sizes` let a server sign twice (open for the import of a journal of 0.3)

**Found by** a model-run test of the fix for [follower-1](../../fixed/server/follower-1.md).

**How it showed.** In an outage, a server's newest vote file had lost its writes, and its record of synced sizes was unreadable, missing, empty or zeroed. It signed another block in that view.

**Cause.** Each vote was on disk once. A page of zeros beside a record of zeros is also what a power loss in a first vote leaves, so no rule on those files could both fence that server and let a whole network restart.

**Fix.** A vote leaves only when two checksummed copies hold it, and a third file shows when both are outdated. [vote-journal.md](../../../decisions/vote-journal.md) has the design, the options and the cost.

**What remains.** Three faults at once: the loss of both copies with the last vote, and a sequence file that is lost or outdated. A power loss can outdate that file. The import of an earlier journal sees no lost write if the record is missing, empty, zeroed or torn, as 0.3.0 saw none ([signer-8](../../fixed/server/signer-8.md)). Two expected failures in `vote_journal/upgrade.rs` show that.

**Tests.** `faults_of_two_files_lose_no_vote_unnoticed` tries every pair of eight faults on every pair of the five files. It and `either_copy_alone_has_a_vote_when_it_is_sent` replace the expected failure `missing_write_loses_its_view_if_the_record_is_zeroed_too`.
On processes: `a_server_without_both_copies_of_its_votes_votes_only_after_a_block_of_the_others`.
