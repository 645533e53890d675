# source-1: two checks before a wipe passed a request that never arrived

**Found by** a model-run test of the clients.

**How it showed.** After Ctrl-C during the upload of a named request, `qcf codename` exited with 0, and a wipe destroyed the only envelope. The page's Wipe form did not warn of a request with an unknown outcome.

**Cause.** The list of [user-1](user-1.md) held only requests that have a backup, and the Wipe form did not use it.

**Fix.** `list_unconfirmed_requests` has every record that awaits a receipt, and every open request without one. The Wipe form warns of them, and asks again if one is new.

**Cost.** `qcf codename` also waits for the receipts of named requests and replies.

**Tests.** `tests::mixes::backups::interrupted_upload_without_a_backup_is_unconfirmed_until_it_is_finished` in `qcf-client`, and `sending::codename_is_not_ready_while_a_request_has_no_receipt` in `qcf`.
