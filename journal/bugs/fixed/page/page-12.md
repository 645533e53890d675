# A backup's receipt was never collected later

**Found by** a model-run test of the page in a browser.

**Symptom.** After `qcf ui` was stopped at Accepted, or an outage, the request became Saved and the codename stayed Incomplete, although a restore found
everything. "Back up again" failed without a reason, and a warning stayed on the entry's page until a reload.

**Cause.** A backup's ticket lived only in the call that sent it. The page stopped reloading once the request was saved.

**Fix.** The table `pending_backup` holds the envelope and the ticket. `outbox`, `sync`, `watch` and the page repeat its upload and collect its receipt with the
code and the schedule of a request. None of them sends a new backup, since that would show what an answer held. `qcf codename` waits for an accepted backup
before it sends another, and it and the page name the cause of a failure. The entry's page reloads while the backup is unfinished.

**Cost.** One row for each backup in flight, and one more request for a receipt after `--no-wait`.

**Tests.** `mixes::backups::every_later_call_collects_the_receipt_of_a_backup_and_sends_no_second_one` in qcf-client.
