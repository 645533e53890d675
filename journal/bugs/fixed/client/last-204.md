# last-204: syncs erase a queued note whose accepted direct send was refused later

**How it showed.** A model-run test killed a sync before its upload and sent the text directly. The servers accepted that send, and the operators
abandoned its key. The test queued the refused text again. Later syncs erased it and reported nothing.

**Cause.** The mark of [last-202](last-202.md) was final, although an acceptance is not.

**Fix.** The commit that ends an entry's acceptance changes its marks to `PossiblySentDirectly`. The note is then reported, and queueing its text
again sends it. No request changes.

**Option that failed.** Deleting the mark would send the note unasked, although another direct send may have delivered its text.

**Test.** `queued_note_is_not_erased_if_its_accepted_direct_send_is_refused_later`.

**Since then.** [One sender for a text](../../../decisions/one-sender-for-a-text.md) has replaced this fix. `tests/queue/direct_copies.rs` tests that rule.
