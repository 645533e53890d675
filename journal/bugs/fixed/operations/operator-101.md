# operator-101: a change handed over although f + 1 members had abandoned it

**Found by** a model-run test. Two of six members abandoned an `--add` after its reshare, and the rejected server joined 65 s later.

**Cause.** The handover needed statements from a quorum of the new roster only. New servers count there, and departing ones signed nothing.

**Fix.** It also needs statements from a quorum of the current roster, which meets every set of f + 1. A departing server signs one for the ledger's finished reshare, unless it has abandoned it.
A change with the result of a 0.3 ceremony is not in the ledger, so its departing servers count as consenting.

A model-run attempt to break that found a departing server that never consented (roster-201). It still held the keys of a replaced reshare, and kept signing for that one. The ledger's reshare now comes first.

**Rejected.** A server that has abandoned a change refuses to vote for its block. That needs no new statement, but every other leader would propose the change and lose its view, for as long as anyone submits it.

**Cost.** With 13 servers down, the handover waits until all 27 others are ready. A change grows by 107 bytes for each departing server.

**Test.** `no_handover_follows_once_more_than_f_members_have_abandoned_a_finished_reshare`, for added and for departing servers, and `a_departing_server_consents_although_it_holds_the_keys_of_a_replaced_reshare`.
