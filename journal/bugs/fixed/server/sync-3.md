# sync-3: leaders that omit envelopes delayed only the answers to notes

**Found by** [a model's review](../../../measurements/sync-review.md), by reading. No release had it.

**Cause.** A server answered an upload after two blocks with its nonces, and after the block with the envelopes if there were any. Leaders that took the nonces and left the envelopes out
made the second wait the longer one, also at an honest server.

**Fix.** The server holds every answer for a fixed time after the first of those blocks. [one-sync-shape](../../../decisions/one-sync-shape.md#the-hold) has the options, and
[sync-6](sync-6.md) what it left.

**Wrong guess.** That omitting is enough. Two of seven leaders that omitted envelopes and proposed on time delayed none of 24 notes, since two nonces span about five such blocks. They must also propose late.

**Test.** `leaders_that_omit_envelopes_delay_no_answer_to_an_upload`, in the simulation. Without the hold, 5 of its 64 notes were answered later than the padding beside them.
