# mail-7: codes in base64 mails were missed

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** `--codes` found none in concatenated sources, in files attached as `application/octet-stream`, in an attached mbox, or
after an appended footer.

**Cause.** Base64 was decoded only where the MIME structure was valid and the part was text or a message.

**Fix.** Every run of base64 lines is decoded and scanned, down to five levels, whatever surrounds it. An mbox may begin with empty lines.
One unreadable file no longer ends the reading of a Maildir.

**Cost.** A message is scanned up to four times more.

**Test.** `qcf-mail/tests/mail/base64_codes.rs`.
