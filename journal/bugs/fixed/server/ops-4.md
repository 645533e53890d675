# ops-4: a start on a full disk could end without the cause

**Found by.** A model-run test of disk faults on 5eee54c.

**How it showed.** 6 of 25 starts on a full ext4 data disk ended after 0.1 s with only "the committer has stopped". By the code, they also
skipped the deletion of the expired periods.

**Cause.** The committer could fail between `can_publish_commit` and `publish_commit`, or during a state transfer. The error of the closed
channel then ended the event loop before the committer's own error was polled.

**Fix.** `publish_commit` drops the commit if the channel is closed, as the failed committer drops those in its queue. The committer's task
reports the cause. No other channel of the replica's storage tasks has such an error.

**Cost.** None measured or expected.

**Test.** `a_commit_after_the_committer_has_failed_leaves_its_error_to_be_reported`. On real processes, 25 of 25 starts named the full disk.
