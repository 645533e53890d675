# wipebackup-1: a backup that has begun to connect leaves after its profile is wiped

**How it showed.** In a model-run test on real processes, and in the simulation.

**Cause.** The commit before the upload ignored every error, so that a full disk stops no backup.

**Fix.** A removed profile stops the backup, as the deletion of its request does.

**Cost.** That request cannot be restored, as after a slightly earlier wipe ([tombstone-6](tombstone-6.md)).

**Test.** `backup_that_has_connected_does_not_leave_after_a_wipe`.
