# tools-306: a restored or copied profile names one reply mailbox to two recipients

**How it showed.** A model-run test on real processes backed up a profile, wrote to one recipient, restored the backup and wrote to another.

**Cause.** A copy gave up its queue and its work, and kept its random mailbox. A direct send did not look for a copy at all.

**Fix.** A copy treats its random mailbox as revealed. It replaces it at once, or when its open requests end, which all have one recipient. Drawing the
mailbox and sending directly now record the file's origin, as a sync does.

**Cost.** A queued note of a moved profile waits one more sync, for the first read of the new mailbox. A copy that [goes unrecognized](../../open/client/copy-2.md) keeps its mailbox.

**Test.** `restored_profile_does_not_name_the_mailbox_that_the_original_has_named`.
