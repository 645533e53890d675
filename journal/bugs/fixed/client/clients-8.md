# clients-8: a restored profile stood out unannounced, and a deletion did not end that

**Found by** a model-run test of 0dcaf61f.

**How it showed.** After a restore, queueing said `stands_out: false`, and the next sync said true. Its warning advised deleting the requests, which left three decoys for 31 days.

**Cause.** Queueing looked only at the queued note, and no deletion closed a decoy.

**Fix.** Queueing also counts the mailboxes that the profile reads already, as a sync does. The deletion of the last open restored request closes the decoys. That shows servers that the restore had found a request, as the end of its one mailbox did before.

**Limit.** The decoys of a restore that found nothing last for 31 days.

**Test.** `restored_profile_stands_out_when_it_queues_until_its_requests_are_deleted`. One test had required three decoys after the deletion, and now requires none.
