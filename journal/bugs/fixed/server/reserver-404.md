# reserver-404: the fix of limits-5 could leave every server in `recovering`

**Found by** a model-run attempt to break [limits-5](limits-5.md), on real processes. No release had it.

**How it showed.** A batch finished after an outage of 3 hours, and all disks filled before the next snapshot. Each server deleted that batch's expired envelopes. With free space, none became active again.

**Cause.** A start distrusts an index that has no record at the expiry cutoff, because release 0.2 dropped such records. An overdue batch holds the cutoff back too, and has no record yet. The index was then rebuilt from logs of which one was deleted, and no peer had it either.

**Fix.** That check applies only to a snapshot of version 2. Any later one has a checksum of the exact index.

**Wrong guesses.** A test that counted `index_rebuilds_total` passed without the fix, since that counts only damage. So did one whose slot also had another record.

**Test.** `servers_resume_after_their_disks_fill_between_a_late_batch_and_the_next_snapshot` was seen failing without the fix.
