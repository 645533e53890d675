# profile-6: an unfinished restore kept a closed request's secrets

**Found by** a model-run test or review.

**How it showed.** A restore on the sending profile found the backup of a request that had been closed, and was killed. Its stored progress held that request's secrets and note.

**Cause.** Only the end of a restore erased the progress.

**Fix.** The progress stores only the id and the times of such a request, which no restore reopens.

**Set aside.** Storing no progress would make the next download start earlier, which would show that a backup was found.

**Cost.** Two lookups for each backup in each commit of a restore.

**Tests.** `killed_restore_keeps_no_secrets_of_a_closed_request_and_continues` in `qcf-client`.
