# mail-6: intakes attested an SPF pass that RFC 7208 does not give

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** `?include:` and `-include:` of a record with a further `include` passed, and so did a domain with two SPF records. An
authorized host after such an `include` was refused.

**Cause.** mail-auth 0.13.3 ends the evaluation at the innermost `include`, takes the first record that parses, and matches `ip6:::/0` and
`/33` for IPv4.

**Fix.** `qcf-mail/src/dns/spf` parses and evaluates the policy itself, with every mechanism, the macros and the query limits.

**Other options and wrong guesses.** The library's faults are in its parser, its lookup and its evaluation, so a wrapper could not correct
them.

**Cost.** A policy whose evaluation reaches `%{s}`, `%{l}`, `%{h}` or `%{p}` is refused, where it was evaluated with invented values. Mail
with an unsigned `To` from such a domain needs the challenge proof.

**Test.** `qcf-mail/tests/mail/spf.rs` and `qcf-mail/src/dns/spf/tests.rs`.
