# last-205: a sync repeats a note whose unconfirmed direct send was deleted

**How it showed.** A model-run test killed a sync before its upload, interrupted a direct send of the text after its upload, and deleted that entry.
A sync in the same slot repeated the note, which arrived twice.

**Cause.** The repeat looked for a pending or an accepted direct send, and ignored the stored cause `PossiblySentDirectly`.

**Fix.** That cause also makes the repeat padding, and syncs then report the note as possibly lost. Padding has the requests of a note.

**Test.** `sync_in_the_same_slot_repeats_no_upload_after_an_unconfirmed_direct_send_is_deleted`.

**Since then.** [One sender for a text](../../../decisions/one-sender-for-a-text.md) has replaced this fix. `tests/queue/direct_copies.rs` tests that rule.
