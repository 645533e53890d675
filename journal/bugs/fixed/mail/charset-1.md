# charset-1: a charset without a decoder hid a robot's ticket number

**Found by** a model-run test of the fix for [mime-1](mime-1.md).

**How it showed.** A robot wrote `Ticket`, U+3000 and `#4711` in ISO-2022-KR or HZ-GB-2312. Relabelled as ASCII, its mail gave the keys through one intake.

**Cause.** The argument of that fix covers the charsets that the verifier decodes. These write a space as ASCII bytes, and the library has no decoder for them.

**Fix.** Under unsigned MIME headers, a 7-bit body with one of their shifts needs attestations. The search is also skipped where both headers are signed.

**Cost.** So does an honest one with `~{`.

**Test.** `charset_without_a_decoder_hides_no_ticket_number` in `qcf-mail`.
