# stored-1: text that was typed for `qcf send --draft ID --edit` was lost if the draft was deleted meanwhile

**Found by** a model's reading, and repeated on a terminal.

**How it showed.** The command exited with 2 and said that the draft had been deleted. The new text was nowhere.

**Cause.** The command kept no text for a deleted id. That is right if the deletion cancelled the send of that text, and the error does not tell the two cases apart.

**Fix.** A changed note is stored before the send starts. If its draft has been deleted by then, it becomes a new draft, and nothing is sent. A later deletion covers the new note.

**Cost.** One more commit for `--draft` with a changed note.

**Tests.** `deletion_during_an_edit_sends_nothing_and_keeps_only_a_new_note` failed without the fix. `deletion_of_an_edited_draft_that_is_being_sent_leaves_no_copy` covers the other case.
