# tools-310: a restored profile says that a delivered note is cancelled

**How it showed.** A model-run test on real processes restored a backup with a queued note that had been sent since, and deleted that note before any sync.

**Cause.** The deletion read the note's state before it looked for a copy.

**Fix.** It looks first. `Deletion::possibly_sent_ids` has such a note, and the command and the page say that the original may have sent it.

**Limit.** Listing the outbox writes nothing, so it shows the note as queued until the first sync, send or change of the queue.

**Test.** `deletion_in_a_restored_profile_does_not_call_a_queued_note_cancelled`.
