# direct-301: a sync sends a queued text while its direct send waits at a warning

**How it showed.** By a model's reading, and then in the client's simulation: the recipient got the note twice.

**Cause.** Since [last-206](last-206.md), `qcf send` stored its text as a second draft before it asked. Nothing tied that draft to the queued one.

**Fix.** The command takes the id of the queued draft again, so a deletion cancels both, and a confirmation after the sync's upload fails. When a
sync's note leaves the queue through its upload, it also replaces every other draft with its text. [One sender for a text](../../../decisions/one-sender-for-a-text.md) has the rest.

**Cost.** Declining the warning leaves the note queued, as it was.

**Test.** `draft_that_awaits_a_confirmation_is_not_sent_after_a_sync_has_sent_its_text`,
`send_that_waits_at_a_warning_has_the_id_of_the_queued_note_with_its_text`.
