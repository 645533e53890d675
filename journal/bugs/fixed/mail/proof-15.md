# proof-15: a DKIM signature with `x=0` or `l=0` was accepted

**Found by.** A model-run test of registration and mail on cf182ff, as a lead.

**How it showed.** An intake answered 250 to a proof whose signature had expired in 1970, and to one with a body length of 0. Both still needed the domain's signature over the whole body.

**Cause.** mail-auth stores an absent, a malformed and a zero value alike.

**Fix.** The verifier looks for the two tags in the header itself.

**Cost.** None.

**Test.** `unacceptable_signatures_are_refused_with_their_reason`.
