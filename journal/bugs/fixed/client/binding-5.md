# binding-5 and binding-6: a send that waited for the profile's lock lost its note, or blocked the app

**How it showed.** A send that was stopped while another process held the lock for over 3 s left no draft (binding-5). The bindings instead waited for that lock at a cancellation, on the app's main thread (binding-6).

**Cause.** The note was only in memory until the send had the lock.

**Fix.** A send or an edit tries the lock once. If it is held, the note goes to a deferred file, which needs no lock, and only then does the call wait. The next transaction of any process applies the file by the rules of `save_edit`. That wait can therefore be cancelled at once.

**A bug in the fix.** A waiting send's draft looked like an unsent copy, so a concurrent send of the same text deleted it, and the first failed as if the user had cancelled it. A simulation test with concurrent sends found that. Such a draft now has a mark, and gets no tombstone. `send_that_waits_for_the_lock_is_cancelled_only_by_its_own_deletion` was seen failing without it.

**Not chosen.** Deferring only at a cancellation loses the note to a kill. A longer timeout only moves the limit.

**Cost.** Two more syncs for a send that finds the lock held.

**Test.** `stopped_send_leaves_a_draft_although_the_profile_is_locked_for_4_s`, which was expected to fail.
