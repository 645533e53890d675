# last-202: a text that is sent directly during its lost upload arrives twice if it is queued again

**How it showed.** A model-run test killed a sync before its upload, sent the text directly and queued it again. The command said that nothing
was added, and a later sync sent the text a second time.

**Cause.** Queueing a note that is being uploaded deleted its stored cause, whichever that was. A sync in the same slot also repeated the upload
without looking at the cause.

**Fix.** The mark of an accepted direct send lasts [as long as the acceptance](last-204.md), and a repeat is padding. See [last-201](last-201.md).

**Test.** `text_that_was_sent_directly_during_its_lost_upload_arrives_once_if_queued_again`,
`sync_in_the_same_slot_repeats_no_upload_whose_text_was_sent_directly`.

**Since then.** [One sender for a text](../../../decisions/one-sender-for-a-text.md) has replaced this fix. `tests/queue/direct_copies.rs` tests that rule.
