# proof-8: mail that could not be read was reported as missing codes

**Found by.** A model's review of the fix of [mail-7](mail-7.md).

**How it showed.** A Maildir had one readable mail, and the others gave an I/O error. The registration waited for its whole timeout, and then
said only that there were codes from 0 servers. By the code, an IMAP server that stayed down after the first login did the same.

**Cause.** Both sources retry a failed poll, and dropped its error.

**Fix.** A source keeps the failure of its last poll, and the error for missing codes quotes it.

**Cost.** None.

**Test.** `missing_codes_are_reported_with_the_failure_of_their_source`.
