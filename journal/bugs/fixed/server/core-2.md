# core-2: The last resorts for an outage left the network stopped

Found by model-run tests of the servers and of the operator's manual ([operator-13](../operations/operator-13.md)).

**How it showed.** After an operator had deleted `restore` or `votes/v1-epoch-*-lost` and restarted, the server stayed `recovering` and logged no cause.

**Cause.** A peer that had kept running showed a vote that the journal lacked, which held the fence whatever the files said.

**Fix.** Ignoring such votes always would let an unmarked restore sign, and [known-11](known-11.md) needs the opposite. So the server has to tell a
deleted mark from none. It keeps its height in `votes/loss-height` while it has a pending mark or a lost view. A start with that file and without either is the operator's
decision: the fence is lifted by the stall rule, the shown votes are never contradicted, and the file goes with the next block.

**What failed.** The first version of that file was empty. A backup that was taken after the deletion then looked like the operator's decision in any later
outage, and the restored server signed although its peers showed forgotten votes. The height ties the decision to one outage.

A shown vote in a view that is lost or final no longer holds the fence at all. If it is a nullify vote, the peer leaves the view with it, and no operator has
to act. That is the case in which the bug first showed for a lost view, and on real servers it no longer stalls at all. While nothing is committed, the server logs what keeps it from signing, with the step.

A mark that is deleted before the server has ever started with it leaves no such file. The server may then mark itself again, and its log says so.

**Cost.** One small file, written only while a server waits in this way.

**Tests.** In `tests/simulation/restore.rs`: `a_detected_restore_outlasts_its_proof_and_deleting_the_mark_ends_an_outage`,
`deleting_the_lost_views_ends_an_outage`, `an_image_that_was_taken_after_a_last_resort_waives_no_later_restore` and `a_lost_vote_that_a_peer_uses_to_leave_its_view_holds_no_fence`.
