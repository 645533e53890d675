# stored-4: a refused entry became "safe to send again" once the note of its resend was erased

**Found by** a model's reading, and repeated by the test below.

**How it showed.** A note was sent again and saved, and a search refused the original. A month later, the original said "Nothing will arrive, so it is safe to send again".

**Cause.** The two entries are tied only by their recipient and note, and a fetch had erased the saved one's note.

**Fix.** A saved note is kept while a draft or an unsaved entry has the same recipient and note, so the profile holds that text anyway.
Deleting a draft or an entry erases the notes that are due. A table of links would have had to follow each edit and deletion.

**Cost.** The saved entry shows its note until the other is deleted, or until the next fetch after that is edited. A note that an earlier release has erased cannot be compared.

**Test.** `saved_note_is_kept_while_a_refused_entry_holds_it_too`, which failed without the fix.
