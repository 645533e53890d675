# operator-10: `qcf status` accused honest servers during a change

**Found by** a model-run test of the operator's tools. Up to all four servers were `invalid`, with "epoch 4 is later than every known configuration".

**Cause.** A relay learns of an epoch a moment after the servers. The probe asked it once, and counted the miss as an invalid answer.

**Fix.** An unknown epoch is never `invalid`. If a server that answers is not active, the check asks the relay twice for the next epoch, and starts again if there is one, also after the probe of receipts.

**Cost.** With a `stale`, `recovering` or `invalid` server, each of the two phases takes 0.6 s longer.

**Test.** `servers_of_an_epoch_that_the_relay_learns_late_are_never_invalid`. The first test, `status_accuses_no_server_while_changes_apply`, needs a race, and passed without the fix.
