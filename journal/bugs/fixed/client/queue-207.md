# queue-207: a text that is sent directly during its unconfirmed upload arrives twice

**How it showed.** A model-run test killed a sync before its upload, and sent the same text directly. A later sync queued the note again and sent it.

**Cause.** A direct send replaced only the copies that were drafts, and not one that a sync had sealed.

**Fix.** It marks that copy, which is deleted if its upload turns out to be lost. Since [last-201](last-201.md), only its acceptance does.

**Cost.** If that upload has arrived, the text still arrives twice. A terminal and the page ask first, and a script may send one text twice.

**Test.** `lost_upload_does_not_return_to_the_queue_once_its_text_is_sent_directly`.

**Since then.** [One sender for a text](../../../decisions/one-sender-for-a-text.md) has replaced this fix. `tests/queue/direct_copies.rs` tests that rule.
