# stored-2: a resend sent an entry that was deleted during its second question

**Found by** a model's reading of the fix for [draft-1](draft-1.md), and repeated on a terminal.

**How it showed.** `qcf send ada@gmial.com --draft ENTRY` asked about the resend, and then about the address. The entry was deleted during the second question, and Yes sent its note.

**Cause.** The entry was looked up again after the first question only.

**Fix.** It is looked up after the last input. The command stores no copy of an unchanged note for a question, and none after the deletion.

**Cost.** Ctrl-C at the second question leaves no draft. The entry still has the note.

**Test.** `resend_that_asks_twice_neither_sends_nor_keeps_an_entry_that_was_deleted`, which failed without the fix.
