# slowcommit-1: a device whose commits took over 2 s never sent a queued note

**Found by** a model's review. The manual named it as a limit.

**Cause.** Every sync left 2 s for the commit before its upload, and uploaded padding if that was late.

**Fix.** Each sync times a commit that holds only its beacon's number. The next one waits four times as long, from 2 to 20 s and within its time budget. The time is a new row of profile format 6.

**Rejected.** Waiting longer after a late commit. A note makes a commit later, and so does a read that decrypts much, so the next pause would show either.

**The same mistake elsewhere.** Padding that left in place of a late commit was not recorded as an upload. A watcher who cut it saw no manifests in the next sync, and so learned that the commit was late. It is now resolved like any other.

On real processes with 0.8 s added to each fsync, three syncs had all reported `storage`. Now the second sends.

**Cost.** One more commit in each sync.

**Tests.** `device_whose_commits_take_3_s_sends_once_a_sync_has_measured_that` and `padding_in_place_of_a_late_commit_is_resolved_like_any_lost_upload`.
