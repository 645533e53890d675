# page-102: a cancelled note arrives

**How it showed.** A model-run test of the page at 0dcaf61f queued one text in two tabs, and cancelled it in the first. That showed an empty
form, and the note was sent.

**Cause.** Queueing a text again replaced the first draft by a tombstone, and deleting a deleted draft succeeds. A direct send of the text
and the bindings had the same fault.

**Fix.** A queued draft that is replaced names its successor. Deleting it cancels that one, or fails as too late. A text that a sync is
uploading is not queued a second time. A cancellation that finds nothing says so.

**Cost.** One row for each replaced draft, until its successor is edited or deleted.

**Test.** `cancel_follows_the_note_that_replaced_it` in Chromium, `each_id_of_a_text_that_was_queued_twice_cancels_it_or_is_too_late`, and
the model test of the [queue state](../../../decisions/queue-state.md).

**Wrong guesses.** The first version erased the new links when it stored the successor. The model test found that with its third seed.
