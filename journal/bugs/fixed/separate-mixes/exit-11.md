# exit-11: a mix with a stalled disk stayed `active` and took senders

**Found by** a model-run test that blocked every sync of one mix for 96 s.

**How it showed.** `/status` and `qcf status` said `active` throughout. The mix kept offering its open slot, so all four sends that took it ended `unknown`. It gained a thread for each repeated upload, from 8 to 25.

**Cause.** Nothing watched how long a step took, and an offer or a reservation for an open slot needs no disk.

**Fix.** The mix tracks the steps that requests wait for. While one is 10 s old, it is `stalled` and refuses offers, reservations and keys, so senders take a later slot.
It still appends an upload, and starts no further sync for it. In the same test only the two sends of the first 10 s ended `unknown`, with 13 threads.
Building a batch or a release is not tracked, since that may take longer on a working disk.

**Cost.** A disk that takes over 10 s for a sync makes its mix refuse senders meanwhile. Opening a slot takes four syncs, so syncs of 4 s already do that for up to 6 s:
with every mix that slow, 6 of 30 sends were refused, against 4 before (one run each). An idle mix notices a stall only at its next slot.
The wire is unchanged, so `qcf status` shows such a mix as `unreachable` and overloaded.

**Test.** `mix_takes_no_new_work_and_is_not_active_while_a_step_is_blocked` in `qcf-mix`.
