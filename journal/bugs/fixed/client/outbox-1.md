# outbox-1: a backup left after its request was deleted

**Found by** a model-run reading, and repeated on real processes.

**How it showed.** A request was deleted while `qcf codename` prepared its backup. A restore then showed the deleted note.

**Cause.** The transaction that stores a backup's envelope saw that the request was gone. It stored nothing, and the upload went ahead.

**Fix.** The upload is skipped, and the other requests are still backed up.

**Set aside.** Stopping after a wipe too. A source who wipes then has only that backup to reach her replies, and its request has left already.

**Cost.** None. The entry mix sees a reservation without an upload, as after any cancelled send.

**Test.** `tests::mixes::backups::backup_that_is_being_prepared_does_not_leave_after_the_deletion_of_its_request` in `qcf-client`.
