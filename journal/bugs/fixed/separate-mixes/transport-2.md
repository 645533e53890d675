# transport-2: a call to a mix never tried a fourth relay

**Found by** a model-run test of a lead.

**How it showed.** With six relays of which one reached the mix, an operation repeated its call for 60 s in vain.

**Cause.** A call tries three relays, and a mix's failure did not change their order.

**Fix.** With over three relays, the first relay of such a call goes to the end of the order.

**Set aside, and wrong guesses.** Moving all three would cost three handshakes for each repeat at a dead mix. With three relays or fewer, a move would only put a dead relay first.

**Cost.** One more handshake for each repeat.

**Test.** `repeated_call_to_a_mix_tries_the_relays_that_the_last_one_left_out` in `qcf-relay`.
