# echo-1: an unsigned MIME header hid a robot's ticket number (partly open)

**Found by** a model-run test of the fixes to registration, with a mock robot that writes to two intakes.

**How it showed.** The holder of its signed response changed an unsigned `Content-Type` or `Content-Transfer-Encoding`. The ticket number was then in a tag, a comment, an epilogue or another charset, and he got the keys.

**Cause.** The rule saw only the text as those headers decode it.

**Fix.** The first part is also searched as plain bytes, before and after its transfer decoding, with and without tags. So are preambles and epilogues, and a multipart must be closed.

**Open.** A robot that adds no ticket number, and begins with the stranger's display name, still loses its own words: `<!--` or "This is a MIME" turns them into a comment or a preamble.
Honest mail has words in both places. Refusing HTML and multiparts with an unsigned `Content-Type` would refuse Gmail's mail. The rule of two recipients still applies.

**Cost.** A proof whose HTML source has a phrase such as "ticket1", or whose multipart is not closed, needs the challenge proof.

**Tests.** `unsigned_mime_headers_hide_no_ticket_number` in `qcf-mail`. `unsigned_content_type_hides_no_words_after_a_strangers_name` shows the open part, and is expected to fail.
