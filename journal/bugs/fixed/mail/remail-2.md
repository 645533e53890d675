# remail-2: a comment after a charset, or before an encoding, changed a proof's text

**Found by** a model-run test of client4-9's fix.

**How it showed.** With a signed `charset=iso-8859-1 (Plain text)` or `(Plain text) quoted-printable`, a mail with an encoded ticket number registered its address. With `charset=utf-8 (Plain text)`, an honest proof after a byte order mark was refused.

**Cause.** Only a trailing comment was cut, and only from the type and the encoding. The MIME library knows no comments.

**Fix.** Every comment outside a quoted string is removed from both headers of a part before they are parsed. A multipart's own header is read as before.

**Cost.** None.

**Test.** `comment_anywhere_in_a_signed_mime_header_does_not_change_the_text` in `qcf-mail`. Four of its five cases were seen failing without the fix. The fifth has a quoted parenthesis.
