# send-1: a note that was shown as refused arrived

**Found by** a model-run test of the fix for [network-3](../separate-mixes/network-3.md), which had caused it.

**How it showed.** The link failed between the reservation and the upload. While the call sealed a second envelope, every interface showed only a refused entry, and the note then arrived.
A test of the same code found that a suspended send also sealed another after a search had proved its record refused.

**Cause.** The first entry was marked as refused, and its draft was not restored.

**Fix.** One transaction deletes that entry and restores the draft, which is still being sent. It does so only if no other call may have uploaded the envelope, and the entry is not resolved.
Otherwise the call seals no further envelope. The page of an entry that is gone leads to Sent.

**Set aside, and wrong guesses.** Keeping the refused entry beside the draft was suggested. A script that resends each refused entry would still see one for a note that arrives.

**Cost.** The id in `SendProgress::Uploading` may be followed by another.

**Test.** `note_that_awaits_its_second_envelope_is_being_sent_and_never_refused` and `suspended_send_that_a_search_has_refused_seals_no_second_envelope` in `qcf-client`.
