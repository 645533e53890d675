# last-203: a text that was sent directly returns as a rejected draft in a copied profile

**How it showed.** A model-run test killed a sync before its upload, sent the text directly and copied the profile. The copy's syncs listed the
note as a rejected draft.

**Cause.** The rejection of a copy's queue overwrote the mark of the direct send.

**Fix.** The mark of an accepted direct send is final. See [last-201](last-201.md).

**Test.** `text_that_was_sent_directly_is_no_rejected_draft_in_a_copied_profile`.

**Since then.** [One sender for a text](../../../decisions/one-sender-for-a-text.md) has replaced this fix. `tests/queue/direct_copies.rs` tests that rule.
