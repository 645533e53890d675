# core-102: the new server of an abandoned change kept valid shares of a mixing key

**Found by** a model-run test. The members stopped admitting the new server, so it never got the block after which the mixer erases shares. It erased its share of the master key when it learned of the proposal's expiry, and kept `mixing/`.

**Fix.** That erasure also covers the mixing shares, once the server has the keys of no roster and the current roster does not list it.

The first fix lacked the second condition. A model-run test then renamed `rosters/` of three members for 3 s: each erased its intact mixing shares, and an accepted send was stranded (operator-207).

**Cost.** None. **Test.** `mixing_shares_are_erased_with_the_last_roster_keys`, which has both cases.
