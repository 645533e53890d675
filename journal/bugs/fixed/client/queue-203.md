# queue-203: a partly delivered note returns to the queue

**How it showed.** A model-run test killed the sync of a long note after its acceptance, and abandoned the first of the note's two keys. The note
became a queued draft, its cancellation said that nothing had left, and the reporter got its last part.

**Cause.** A sync resolves an upload by its first record, since a block takes all records or none. But an abandonment can drop only the first.

**Fix.** If the first record of a note of several slots is absent and its key is abandoned, the entry becomes `KeyAbandoned`, and every sync reports it.

**Cost.** Such a note is not sent again without its user, even if no block had taken it.

**Test.** `unconfirmed_note_whose_first_batch_is_abandoned_does_not_return_to_the_queue`. The model test missed it: its slots all have one key.
