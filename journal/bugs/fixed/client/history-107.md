# history-107: an accepted note is listed as not accepted

**How it showed.** A model-run test of 0dcaf61f ran `qcf codename` without a network. `is_accepted` of a delivered note became false, and it
read Unconfirmed.

**Cause.** The field of an outbox entry also required the backup, which `is_backed_up` reports already.

**Fix.** The field says only whether the servers have the note, and the entry reads "Accepted without backup".

**Cost.** An app that lists the outbox checks `is_backed_up` before a wipe.

**Test.** `accepted_note_stays_accepted_while_its_backup_is_missing`.
