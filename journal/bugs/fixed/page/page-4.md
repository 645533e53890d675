# "You can go offline" came before the codename's backup had left

**Found by** a model-run test of the page in a browser.

**Symptom.** A source on `qcf ui --temporary` pressed Ctrl-C 2.5 s after Accepted. The reporter had her tip, and her words restored nothing.
`qcf send` said the same after a signal, and exited with 0 for a saved request whose backup had no receipt.

**Cause.** The outbox entry became Accepted when its own envelope was acknowledged. The backup's work starts only then.

**Fix.** The profile stores each backup's envelope and ticket ([page-12](page-12.md)), so every interface can ask for a request's `BackupStatus`.
An entry is shown as Accepted, and `is_accepted` is true, only once a mix has both. A saved request whose backup has no receipt exits with 4. A backup that no mix
acknowledges is sealed again for a later slot. That depends on nothing that the link does not show already.

**Set aside, on paper.** Sending the backup first would need no new state, but the backup of a request that is then refused would restore a request that
never left. Keeping the entry at Uploading would make every watch repeat an upload that is already acknowledged.

**Cost.** Accepted appears one proof of work later. Exit code 4 can now come with the outcome `saved`.

**Tests.** `mixes::backups::interrupted_send_is_accepted_only_if_a_mix_has_its_backup_too` and `send_whose_backup_finds_no_mix_is_not_accepted` in
qcf-client, and `sending::send_does_not_exit_with_0_unless_its_backup_has_a_receipt_too`. With `qcf ui --temporary` stopped at the first Accepted, a restore found
nothing before the fix, and the request after it.
