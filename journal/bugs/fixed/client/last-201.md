# last-201: a refused direct send makes later syncs erase the queued note with its text

**How it showed.** A model-run test killed a sync after it had stored a queued note's envelopes, and sent the same text directly. That send
was refused, and the test deleted its draft. Later syncs erased the queued note and reported nothing.

**Cause.** The fix of [queue-207](queue-207.md) marked the queued note as sent when the direct send *started*. The same mistake was in two
more places: that start took a waiting note with the text out of the queue, and ended the report of a possibly lost one.

**Fix.** `send/direct_copies.rs` acts on the direct send's outcome, in the commit that stores it.

| The direct send | A queued note with its text |
|---|---|
| Is running or unconfirmed | Waits. A sync repeats padding in place of its unconfirmed upload, and then reports it as possibly lost |
| Is accepted | Leaves the queue, and every report of it ends |
| Is refused or interrupted | Stays queued |
| Is deleted while unconfirmed, or its outcome cannot be learned | Becomes a rejected draft, `PossiblySentDirectly` |

The mark that earlier builds stored proves nothing, so it now means the last row. Deleting the queued note cancels a direct send of its text
that has no record yet, and says that it is too late after that.

**Cost.** No request changes. The queue waits behind such a note until the direct send has its outcome, which can take a slot and its mixing.
Deleting the draft of a refused direct send no longer cancels a queued note with its text. If the killed sync's upload had arrived, the text
still arrives twice.

**Options that failed.** Deciding when the upload turns out to be lost needs the direct entry, which the user may have deleted by then. Leaving
the upload unconfirmed beside a confirmed repeat would make the next sync download manifests, which shows that it held a note.

**Test.** `tests/queue/direct_copies.rs`, and the model test `direct_sends_of_queued_texts_lose_no_note_and_repeat_none`.

**Since then.** [One sender for a text](../../../decisions/one-sender-for-a-text.md) has replaced this fix. `tests/queue/direct_copies.rs` tests that rule.
