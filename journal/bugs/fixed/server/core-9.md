# core-9: A fresh checkpoint could be hours old

Found by a model-run test of outages with one slow clock.

**How it showed.** After about one outage in five, sends were accepted and never delivered, and registrations failed.

**Cause.** Voters bounded a block's time only from above. A leader whose clock had stood still proposed the time from before the
outage, in a block with the waiting nonces. Clients and mixes took it for the current time, and used a slot that the next block
expired.

**Fix.** A voter does not vote for a new block that is further behind its clock than 6 s, the distance between two tolerated clocks,
plus the view's timeout, within which an honest block is verified. The timeout includes the factor of a slow network. The rule is the
voter's and not the ledger's, so stored blocks replay as before.

The voter waits instead of refusing, as for a block from the future. A server with a fast clock then still votes to finalize what the
others have notarized, and does not log each view. Correcting the clock by the peers' samples was set aside: the samples rest on
the monotonic clock, which stops while a machine is suspended.

**Cost.** A server whose clock is more than 6.5 s ahead no longer votes to notarize, so it uses up one of the f faults. Its status
already said `recovering`. A slow leader after an outage costs one view timeout.

**Tests.** `a_clock_that_stood_still_during_an_outage_gives_no_block_its_time` in the simulation, and
`a_block_older_than_the_clock_difference_and_the_view_timeout_gets_no_vote` in `voter.rs`.
