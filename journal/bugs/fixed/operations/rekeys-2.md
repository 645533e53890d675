# rekeys-2: beside the largest list of desks, a relay could not be replaced

**Found by** a model-run test of the fix for [operator4-2](operator4-2.md), of which it was a regression. With 6,200 desks and 4 servers, the first change of a relay was refused with "list fewer desks".
Adding three servers stayed unconfirmed too, which the second fix of operator4-2 refuses at the proposal.

**Cause.** That change copies the relays into the parameters, and any growth counted against the room for a reshare.

**Fix.** Only added desks and a larger roster count. A layout stays for periods, and the next change can undo everything else.

**Cost.** Other parameters can use up the room, and must then shrink before a reshare. [third-1](third-1.md) refuses that reshare at the proposal.

**Test.** A case of `largest_accepted_list_of_desks_leaves_room_for_a_reshare_and_for_its_removal`, seen to fail without the fix.
