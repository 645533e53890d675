# queue-201: a backup that overwrites the profile sends a note that was cancelled since

**How it showed.** A model-run test of the fix of [copy-1](copy-1.md) cancelled one queued note, sent another directly, and then copied a backup
over `profile.db`. The next syncs sent both.

**Cause.** Only a sync wrote the counter to the file's extended attributes, so the backup's counter was not behind.

**Fix.** Every commit that queues a note or takes one out of the queue raises the counter, and `Profile::write` publishes it. The upgrade to
format 6 records the file too, so that a copy from after it is recognized.

**Cost.** One extended attribute is replaced after such a commit.

**Test.** `backup_from_before_a_cancellation_sends_nothing`.
