# phone-6: an mbox with CR line endings had no codes, and `--imap-folder` hid the inbox

**Found by.** A model-run test of the clients on 5eee54c.

**How it showed.** `--codes` said that the file held no code. With `--imap-folder Quarantine`, the mails in the inbox were not found.
A folder name with a decomposed accent was refused at login.

**Cause.** The file was one line that began with `From `, and separator lines were dropped. The configured folders replaced the default ones,
and their names were sent only as typed.

**Fix.** A CR within a line ends it, and separator lines are scanned too. IMAP reads the configured folders, the inbox and the junk folders,
in that order. A configured name is tried as typed, in NFC and in NFD.

**Other options and wrong guesses.** Scanning the separator alone would miss base64 bodies, and all but the first 8 MiB of such a file.

**Cost.** With `--imap-folder`, a poll also lists the folders and searches the inbox and the junk folders. If one of those steps hangs, the
codes of the configured folders wait for its timeout of 90 s. No option excludes the inbox.

**Tests.** `codes_are_read_from_every_kind_of_saved_file`, `codes_are_read_from_the_end_of_a_large_mbox_with_cr_line_endings` and
`codes_are_read_from_dovecot`.
