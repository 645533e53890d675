# sync-204: after a short partition only notes stayed unconfirmed

**Found by** a model-run test of [the scheduled upload](../../../decisions/scheduled-upload.md), which cut off honest servers for 0.7 s around the release. The next syncs of the profiles with notes downloaded manifests.

**Cause.** A server gossips an envelope once, and a nonce root in each view. After a lost message the nonces reached a block, and the note waited until its own server led.

**Wrong guess.** That the verdict covers this, since padding waits for the server's other envelopes too. A quiet server has none.

**Fix.** Once an upload's first nonce is in a block, the envelopes that still wait go to each leader again, in the message with its next nonce root. So the second nonce travels with the note.

**Cost.** A peer gets an envelope twice at most, and only while it is about to lead.

**Test.** `note_whose_gossip_is_lost_is_accepted_when_padding_is_settled`, in the simulation.
