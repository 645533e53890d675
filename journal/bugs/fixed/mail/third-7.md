# third-7: a comment or a malformed MIME header changed how a proof was read

**Found by** a model-run test of the fix for [remail-2](remail-2.md).

**How it showed.** With `multipart/mixed; boundary="b" (x)`, an honest proof was refused. In a later, nested part, the same header hid an encoded ticket number. So did an encoding of `base64;`.

**Cause.** The two MIME headers were read in four places, of which two removed comments. And the library replaces what it cannot parse with a default: an unknown encoding is none,
a malformed type is no text, and a multipart whose boundary never occurs has no part. Each default skipped text.

**Fix.** `dkim/entity.rs` is the only reader, also for the rules for unsigned headers, so the two cannot differ as in [echo-1](echo-1.md). A header has one reading, or the proof is refused.
Comments, white space around the slash or before the colon, and punctuation in an encoding have one reading. A malformed type, an unknown encoding, an open comment, conflicting repetitions,
and an encoded or empty multipart have none. Encoded words are no longer decoded in these headers, since a file name could inject a quotation mark. An unknown charset is searched as any charset that extends ASCII, and as UTF-16 or UTF-32.

| Option | Why not |
|---|---|
| Remove comments in `split_entity` too | A third copy, and it leaves every default |
| Search each irregular part in every decoding | About 20 decodings of each of thousands of parts, before the signature is verified. A nested multipart would still go unread. |
| Refuse every irregular header | File names of attachments are often malformed, and are never read |

**Cost.** A proof with a text part in an unknown encoding, such as `x-uuencode`, or with a part of a malformed type, is now refused and needs the codes.

**What remains.** An attached message (`message/rfc822`) is searched only as undecoded bytes, as documented.

**Tests.** In `qcf-mail`'s `malleability.rs`, each seen failing without the fix: `comment_after_a_boundary_does_not_change_the_text`,
`irregular_mime_header_with_one_reading_does_not_change_the_text` and `part_whose_mime_headers_have_no_single_reading_is_refused`.
