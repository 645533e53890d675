# final-1: a later MIME part hid a robot's ticket number

**Found by** a model-run test of the fix for [echo-1](echo-1.md).

**How it showed.** With an unsigned `Content-Type` and the boundary `-`, a robot's line of dashes closed a stranger's multipart, whose second part then held the ticket number. So did a last line with his display name.

**Cause.** That fix assumed that a stranger cannot close the multipart, and searched no later part.

**Fix.** All undecoded bytes of a multipart are searched. Stricter rules for the closing line would have left the second case.

**Cost.** A proof with a ticket number in a later part that is not encoded needs the codes. By chance, so does about one in 50,000 with 150 kB of logos (computed).

**Test.** Two cases of `unsigned_mime_headers_hide_no_ticket_number` in `qcf-mail`.
