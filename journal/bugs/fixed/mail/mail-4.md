# mail-4: a long DKIM h= list blocked an intake's client threads

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** An unsigned mail with 42,000 names in `h=` and 14,000 headers cost 2.7 s of CPU time. 1,400 signatures with different
`l=` cost 2 s.

**Cause.** mail-auth matches names and headers in quadratic time, and hashes the body once for each signature, before qcf's limit of four
signatures applied.

**Fix.** `dkim/headers.rs` splits the header section in one pass and limits it before any library sees it: 256 headers, and 8 signatures of
4 KiB. A signature may list 128 names. The body's first part is found by descending 8 levels at most, without parsing the other parts.

**Other options and wrong guesses.** Moving the verification to its own thread would not have helped `RedeemEmail`, which already has one
and blocked it.

**Cost.** None for real mail. The slowest of 55 hostile messages takes 31 ms in the dev profile: 8 signatures over a body of 120 kB.

**Test.** `qcf-mail/tests/mail/dkim/costs.rs`.
