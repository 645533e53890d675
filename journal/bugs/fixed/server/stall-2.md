# stall-2: faulty servers could keep a slow server's finalize vote from the others

**Found by** a model's review of [stall-1](stall-1.md), and reproduced with one engine whose peers a test plays.

**Cause.** If the f faulty servers withhold their finalize votes, every honest one is needed. They can still complete the certificate for themselves, from the first f + 1 honest votes,
and show it to a server that is one hop slower than those. That server then signs nothing in the view, and the others get neither its vote nor the certificate:

| The certificate arrives | Why it went no further |
|---|---|
| As a response of the resolver that nobody requested | The inbox verified it, which marked the view as decided. The engine then ignored the response. |
| As a certificate | It was forwarded only to servers that had not entered the next view, and a finalize vote counts as having entered it. |

The faulty servers can repeat that in every view, also under honest leaders. The first row came with stall-1. The second is older, and stall-1 widened it by the time that a server's journal lags.
The length of such a stall in a whole cluster was not measured.

**Fix.** A view counts as decided only when the engine itself verifies the finalization, since it processes every certificate that it verifies. And a server that has a finalization without
having cast its vote sends it to everyone at once, which takes as many messages as the vote.

**Set aside.** Sending every finalization to everyone, which [doubles the messages](../../../decisions/vote-routing.md).

**Test.** `finalization_from_a_faulty_peer_does_not_keep_the_other_peers_from_theirs` in `qcf-consensus` was seen failing for both rows.
