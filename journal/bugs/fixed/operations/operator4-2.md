# operator4-2: an accepted list of desks left no room for a reshare

**Found by** a model-run test of the operator's tools.

**How it showed.** After a change to 3,131 desks, a replacement failed at `submit` with 196,683 bytes. A network that was founded with 6,460 desks could never be changed.

**Cause.** [operator-17](operator-17.md) counted only the parameters and the roster, and only in proposals. A handover also holds descriptors, approvals, endorsements and readiness statements.

**Fix.** A founding, and a proposal that enlarges the parameters or the roster, must leave room for a whole handover.

**Cost.** The parameters get 1 KiB less, and for each server 512 bytes and twice its descriptor. A network that an earlier release has filled is not repaired. The bound has slack, so a larger roster that would just have fitted is refused too.

**Test.** `largest_accepted_list_of_desks_leaves_room_for_a_reshare_and_for_its_removal` in `qcf-ceremony`, seen to fail without each part of the fix.
