# draft-2: an mbox in UTF-16 was read only up to 4 MiB

**Found by** a model-run test of the fix for [letter-1](letter-1.md).

**How it showed.** `qcf register --codes` found no code at the end of an mbox of 4.9 MB in UTF-16.

**Cause.** Zero bytes hid the `From ` lines, so the file counted as one message.

**Fix.** The tests for a separator and for a blank line ignore zero bytes and a UTF-16 byte order mark.

**Cost.** None.

**Test.** `utf16_mbox_is_read_beyond_the_size_limit_of_a_message` in `qcf-mail`.
