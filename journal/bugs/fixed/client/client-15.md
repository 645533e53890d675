# A codename was called ready without a request that another codename had restored

**Found by** a model-run test of the client's commands.

**Symptom.** A profile with codename Y restored a request under X. `qcf codename` exited with 0, and after a wipe Y restored nothing.

**Cause.** Only a request with an outbox entry counted as needing a backup.

**Fix.** Every open anonymous request needs one. A restore marks it as saved only if the words are the profile's own. The backup is rebuilt from the
restored request. Its period was never stored, so it is the one of the two or three near the expiry that yields the stored reply key. That also works for
requests that an earlier release restored.

**Cost.** Those earlier restores do not say which codename they used, so `qcf codename` backs their requests up once more.

**Tests.** `mixes::backups::request_that_another_codename_restored_is_backed_up_under_the_own_one` in qcf-client, on both sides of a period's end.
