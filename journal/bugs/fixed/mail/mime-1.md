# mime-1: a changed charset or type still hid a robot's ticket number

**Found by** a model-run test of the fixes for [echo-1](echo-1.md) and [final-1](final-1.md), with a mock robot.

**How it showed.** The holder of a robot's signed response set its unsigned `Content-Type` to plain UTF-8. The ticket number, in base64 HTML,
ISO-2022-JP, Shift_JIS, GBK or KOI8-R, went unread, and he got the keys through one intake.

**Cause.** Each earlier fix added the one reading that a test had used.

**Fix.** `dkim/decodings.rs` searches the product of all transfer encodings, charsets and text types, with the verifier's own decoders.
Any match requires attestations. So a body that passes without them has no ticket number under its true headers either.

| Option | Why not |
|---|---|
| A noun with a digit within 40 bytes | "case" occurs by chance in about one in six mails with 150 kB of logos (computed), and in "In case of error, call 112". It also misses `&#84;icket`. |
| Each of the 39 charsets | The single-byte ones differ only outside ASCII, where the rule knows only white space |
| The multibyte charsets' texts unchanged | 60 ms for a mail with logos. With non-ASCII runs as one space, most texts are equal. |

**Cost.** In the test profile, verifying a mail with 150 kB of logos takes 26 ms of CPU time, and the slowest mail that was tried 173 ms.
The search is linear, and follows a valid signature. None of 1,000 mails with random logos needed attestations. A footer such as "Ticket – 24 h" now does.

**What remains.** The rule knows four English nouns, with signed headers too.

**Tests.** `no_change_of_mime_headers_hides_a_ticket_number` and `search_of_every_decoding_is_linear` in `qcf-mail`.
