# exit-10: a release of an earlier identity key blocked an exit

**Found by** a model-run test of a lead.

**How it showed.** A mix was killed with a release of 9 MB, got a new key beside its old data directory, and was listed by a change. It said `active` and took two
batches, but had saved no record when the test ended, 7 minutes after the old slot. By the code, that lasts until the old release expires after an hour.

**Cause.** It signed the old groups with the new key. The servers refused them, and their retries filled the window of groups, which serves the oldest slot first.
Only an open slot of the entry was checked against the key ([mix-12](mix-12.md)).

**Fix.** A release of another key stops the start too, with the same error. So does a batch, which the exit would have refused until the entry erased it. The files stay, because the key directory may be the wrong one.

**Cost.** The operator must restore the key or empty the data directory, also if those slots have expired.

**Test.** `start_with_another_identity_key_keeps_a_batch_and_a_release_for_the_right_one` in `qcf-mix`.
