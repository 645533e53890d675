# client4-9: a space that the signature ignores hid a ticket number

**Found by** a model-run test of one-email proofs on 95351c0.

**How it showed.** A space was appended to a signed `Content-Transfer-Encoding: quoted-printable`. The signature still verified, the body was read undecoded, and a mail that ends with `Ticket=C2=A0123` registered its address.
An honest base64 proof was refused if that header was folded or had a comment, and so was one with `Content-Type: text/plain (Plain text)`.

**Cause.** Only the body was read in its relaxed canonical form. The MIME library takes an encoding that it does not match exactly for none.

**Fix.** The headers are read in that form too. In every text part, the encoding is read without white space or a trailing comment, and so is the type.

**Not changed.** An unknown encoding still counts as none. If it is signed, it is the sender's own choice, and refusing it would refuse the footers of careless mail gateways.

**Cost.** None.

**Test.** `white_space_or_a_comment_in_a_signed_mime_header_does_not_change_the_text` in `qcf-mail`. Six of its seven cases were seen failing without the fix.
