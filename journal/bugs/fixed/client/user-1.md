# user-1: `qcf codename` exited with 0 while a request had not reached a mix

**Found by** a model-run test of the clients.

**How it showed.** The link failed during the upload, and the source pressed Ctrl-C. `qcf codename` sent only the backup and exited with 0, so she wiped the only copy of the envelope.
A restore then listed the tip as written, and the reporter never got it.

**Cause.** The command and the page's Ready looked only at the backups.

**Fix.** `back_up_requests` first finishes interrupted uploads, and waits for the requests' receipts too. The command exits with 4, the page says Unconfirmed and the bindings
return the id while a request has no receipt.

A backup leaves before any receipt, so a restore can still list a send that ended `unknown` and never arrived. Every interface now says that a restored request has no outcome.

| Set aside, on paper | Why |
|---|---|
| Send the backup after the request's receipt | An exit could drop one mailbox's records and see who sends no backup |
| Send no backup after an unacknowledged upload | The entry may have stored it. With `--temporary`, nothing could then read the replies |

**Cost.** With a request whose receipt never comes, `qcf codename` exits with 4 until a search resolves it or it is deleted.

**Tests.** `request_whose_upload_was_interrupted_is_saved_with_its_backup_or_stays_unconfirmed` in `qcf-client`, and `sending::codename_is_not_ready_while_a_request_has_no_receipt` in the end-to-end tests.
