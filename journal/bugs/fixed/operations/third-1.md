# third-1, resize-3: a reshare that could not fit failed only at `submit`, without the cause

**Found by** model-run tests of the fixes for [operator4-2](operator4-2.md) and [rekeys-2](rekeys-2.md). Beside 6,200 desks, either 64 DKIM domains or a replacement with a host name of 240 characters passed the proposal and the ceremony. Every submit then ended as "unconfirmed".

**Cause.** The room for a handover was checked only for added desks and for more members.

**Fix.** Each step of a reshare, from the proposal on, measures the smallest valid handover, and refuses one above 192 KiB with its size. The measure has no slack, so a seized server stays replaceable whenever its handover fits. If a handover is too large with all its approvals and readiness statements, `submit` leaves out those beyond the required ones.

**Cost.** Two more encodings of the change in each step. Parameters that have used up the room must still shrink before a reshare, or in its proposal.

**Test.** `reshare_is_accepted_exactly_if_its_handover_fits`, seen to fail without the check. On real processes, the replacement with the long host name now applies, and the reshare beside 80 domains is refused at the proposal.
