# firstsync-1: a first sync differed from that of a profile that awaits a reply

**Found by** the model-run privacy audit of 0dcaf61f, with an AUC of 0.525 against a goal of 0.52.

**Cause and fix.** [one-sync-shape](../../../decisions/one-sync-shape.md#fixed-times) removed the differences in timing, and let a relay defer a new profile's first sync. Two parts were left:

- A profile that had written before its first sync still refused the deferral, which showed its relay that it awaited a reply. It is now deferred too, unless its clock says that the servers may delete a reply within a day.
- A profile that awaits a reply had never been compared with an old one that has not written. The tests of [clients-3](clients-3.md) do that.

**Cost.** At 0dcaf61f no relay could defer a first sync. That cannot hold together with this fix: a relay asks every client to wait, and recognizes a first sync by its refusal. Only refusing in every sync would hide it, which gives up deferrals. A first sync can so be late by 570 s, once. A `fetch` is never deferred.

**Test.** `first_sync_of_a_profile_that_awaits_a_reply_is_deferred_too`.
