# mail-16: a header of unterminated encoded words cost 8 to 17 s on every server

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** 216 kB of `=?aa?q?a` in one unsigned header held an intake's thread, and in a proof the slow-request thread of every
server.

**Cause.** mail-parser looks for the end of each encoded word up to the end of the header. qcf ran it on all headers, three times.

**Fix.** A library decodes only `From`, `Subject`, `Date` and the two MIME headers, each of 2 KiB at most, in the message and in its parts.
[mail-4](mail-4.md) has the other limits.

**Cost.** None for real mail.

**Test.** `qcf-mail/tests/mail/dkim/costs.rs`.
