# proof-1: an encoded word in UTF-16 hid another address in From

**Found by.** A model-run test of the fix of [mail-1](mail-1.md).

**How it showed.** Eve's display name was `<eve@news.example> (` in big-endian UTF-16, followed by `<ada@news.example>` and a comment that
held `)`. A provider that decodes the header before it parses it, as Python's `decode_header` and `getaddresses` do together, saw only Eve
and signed. She got Ada's keys.

**Cause.** The check read a name with one decoder. mailparse takes `utf-16` for little-endian and ignores the byte order mark, so it saw
Chinese characters. 22 of the test's 31 headers passed: by UTF-16, UTF-7, ISO-2022-JP, a trail byte of Shift_JIS or Big5, overlong UTF-8,
padding inside base64, an escape across two words, a full-width `@`, and a decoded line break, parenthesis or quotation mark.

**Fix.** `dkim/encoded_words.rs` accepts only well-formed words that are valid in a charset which extends ASCII, or in ISO-2022-JP. A name
is checked as written, as decoded, and as the bytes that a decoder without the charset sees. Decoding may not open a comment or a quotation
that would cover the true address, nor end the comment after it.

**Other options and wrong guesses.** Refusing ISO-2022-JP, or each `@`, `<` and `>` byte, would be simpler. But Japanese mail programs write
that charset, and these are first bytes of common kanji. So only bytes that can spell an address count. An encoded comma stays accepted,
since Outlook writes "Müller, Ada": a provider that decodes first then sees two authors, and one of them is the proven address.

**Cost.** A name in UTF-7 or UTF-16, one with a character that is split between two words, and a few Japanese names need the challenge
proof.

**Test.** `authors_that_decoders_could_read_differently_are_refused`.
