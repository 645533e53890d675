# vote-1, runbook-5: the fix of slot-1 brings back deleted messages (open for a period's last hour)

**Found by** two model-run tests of the fix for [slot-1](../../fixed/client/slot-1.md).

**How it showed.** A request that had been deleted under 0.2.0 was listed as new after the upgrade. The read starts at a multiple of 32, so in a short log it was 31 days old.

**Cause.** 0.2.0 kept neither the closed period's cursor nor the ids of deleted messages.

**Fix.** Only a record with the period's last expiry can arrive after 0.2.0 has closed the period. Any other was downloaded then, and so was every record before it.
The download moves the cursor past the last such record of each page. Expiries are public, so the cursor does not depend on what decrypts, and pages that 0.2.0 has queued stay.

**What remains.** All records of the last hour share that expiry, and no server keeps the time at which one arrived. So a deleted message of that hour looks like one that arrived late.
It returns once, and only to a profile whose last fetch with 0.2.0 fell in 57 minutes of 30 days.

**Set aside.** A message that is still in the inbox also proves that earlier records were downloaded. A cursor there would show the servers which record is hers.
A stored filter would not, but it would need exceptions for queued pages and restores, where a mistake loses a message, and would not help the hour's last message.

**Cost.** None.

**Tests.** `upgrade_keeps_a_message_deleted_that_directly_precedes_the_last_hour` in `qcf-client`. `upgrade_keeps_a_message_of_the_last_hour_deleted` is expected to fail.
