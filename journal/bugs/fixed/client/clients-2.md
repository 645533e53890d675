# clients-2: deleting a reply ends the follow-up that is queued for it

**How it showed.** A model-run test of 0dcaf61f queued a follow-up and deleted the reply. The deletion said nothing, and the next sync
dropped the note.

**Cause.** A sync checks a note again when it seals it, and found the thread only through the inbox entry of the reply. Deleting the request
that the reply answers had the same effect.

**Fix.** Every deletion first copies what each queued follow-up needs into a row of its draft. That includes one that is being uploaded,
which may return to the queue. The row is erased when the note is accepted, sent directly or deleted.

**Cost.** The reply's session key and the recipient's address outlast their deletion for as long as the follow-up does.

**Test.** `queued_follow_up_outlasts_its_reply_and_its_request`, and the model test of the [queue state](../../../decisions/queue-state.md).
