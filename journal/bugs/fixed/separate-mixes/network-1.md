# With three mixes, one stopped mix refused sends for part of each hour

**Found by** a model-run test of the whole network under faults.

**Symptom.** With mix 1 of three killed, a send in the last 10 s of every sixth slot was refused: "no mix gave an offer".

**Cause.** That mix is on the routes of four slots in a row, and mixes offer four slots after the current one. Once the current slot was too late, no offered slot avoided it.
The search also kept its first checkpoint, and so its horizon, and its timeout allowed for two failing slots.

**Fix.** While one mix explains every failure, the search does not give up before the first slot without that mix. If that lies beyond the horizon, it waits for the current
slot's end and takes a new checkpoint. That is at most the time that made the current slot too late. An old checkpoint is also replaced between rounds.

**Set aside, on paper.** Another order of routes, or a lead of five slots. Servers derive the history of slots and verify passes from both, so stored blocks and
envelopes in flight would change their meaning.

**Cost.** Such a send takes up to a minute longer, where it was refused. Without any working route, the refusal comes as early as before.

**Tests.** `mixes::later_slots::one_dead_mix_of_three_refuses_no_send_at_any_time` in qcf-client: each mix, each of the six routes, three times in the slot, two slot lengths and a slow link.
