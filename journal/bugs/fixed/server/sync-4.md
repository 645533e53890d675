# sync-4: a server that lagged refused only notes

**Found by** [a model's review](../../../measurements/sync-review.md), by reading. No release had it.

**Cause.** A server checked the envelopes at once, under its own committed state. If that lacked the slot, the key or the beacon of the client's terms, it refused them, and the client
asked another server. Padding always ended at the first.

**Fix.** After a refusal that can end, the server submits the envelopes again once a block has taken its nonce. That block is later than any terms, and padding waits for it too.
Submitting only then would have cost every note a block of the [hold](../../../decisions/one-sync-shape.md#the-hold).

**Test.** Now `server_that_lags_answers_a_note_like_padding_and_accepts_it_after_its_own_terms`, in the simulation. Without the fix the server refused the note.

**Limit,** until [refuse-1](refuse-1.md) replaced this fix. A full backlog still refused only notes. Refusing padding too would make every phone ask further servers, and then download manifests, just when the servers are overloaded.
