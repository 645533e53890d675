# history-303: a long note that has lost a part is called accepted or refused if its sync was interrupted

**How it showed.** A model-run test on real processes killed a sync before it stored an acceptance, and abandoned the key after the first part's delivery.

**Cause.** Only a stored acceptance made an absent record an abandoned one. And the sync that accepted the entry from a manifest did not look at its key.

**Fix.** A saved record beside an absent one makes the note Incomplete, since a block takes all or none. An absent one beside one without an outcome makes it
Unknown. That sync now reports an abandoned key at once. No request changes.

**Test.** `note_that_has_lost_a_part_is_incomplete_although_its_sync_stored_no_acceptance`.
