# page-106: the codename is "Backing up" without end beside a queued note

**How it showed.** A model-run test of the page at 0dcaf61f queued a note and showed the codename. The form for a wipe called that note an
unsent draft.

**Cause.** One page took a queued note for a running send, and the other for a draft.

**Fix.** Both ask for the state of the note, and say that it waits for a sync.

**Cost.** None.

**Test.** `codename_and_wipe_say_that_a_queued_note_waits_for_a_sync`.
