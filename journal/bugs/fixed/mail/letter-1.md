# letter-1: encoded codes in a UTF-16 file were not read

**Found by** a model's reading, and repeated on real processes.

**How it showed.** `qcf register --codes` found no code in a UTF-16 file of challenge mails with base64 bodies.

**Cause.** Only the search for plain codes ignored the zero bytes. They broke base64 lines, quoted-printable escapes and HTML entities.

**Fix.** The zero bytes and the byte order mark are removed before any decoding.

**Cost.** None.

**Test.** `encoded_codes_are_found_in_a_utf16_file` in `qcf-mail`.
