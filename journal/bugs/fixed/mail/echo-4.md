# echo-4: an envelope sender of another domain was read as a link to the author

**Found by** a model-run test of the fix for [email-1](email-1.md).

**How it showed.** An intake attested a rewritten echo with `MAIL FROM:<mailto:desk%40news.example?@tenant.example>`. That needs a provider which passes on invalid syntax; this one was a mock.

**Cause.** The SMTP server used the parser for pasted text.

**Fix.** It uses the strict parser of address headers.

**Cost.** None.

**Test.** `envelope_sender_is_not_read_as_pasted_text` in `qcf-mail`.
