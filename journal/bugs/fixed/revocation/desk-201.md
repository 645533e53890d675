# desk-201: after the upgrade, a revoked device's follow-ups were verified

**Found by** a model-run test of the fix of [desk-105](desk-105.md), with the binary of 0dcaf61f. No release had it.

**Cause.** Format 5 did not store a named request's device, so the upgrade compares its time with the sender's entry. It left the hour before the claim verified, and everything between the claim and its block.

**Fix.** A request whose slot began before the claim loses its sender. One from the following day may be from either device: it keeps its sender, as in format 5, and its follow-ups are unverified.

**Cost.** So are the genuine follow-ups of that day's named requests.

**Test.** `upgrade_verifies_no_follow_up_of_a_named_request_that_may_precede_the_block_of_its_sender` in `qcf-client`.
