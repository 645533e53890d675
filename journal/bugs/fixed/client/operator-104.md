# operator-104: `qcf address` printed the mailbox of a future period

**Found by** a model-run test of 0dcaf61f.

**How it showed.** After a change of `--mailbox-bits`, the runbook for a hot mailbox found no address, or another user's.

**Cause.** The command used the last layout, whatever its first period.

**Fix.** It prints the mailbox to which a request goes in the current period, and that period. It asks no server, so the device's clock gives the period. The runbook now says that the command is in the client's package.

**Test.** `address_prints_the_mailbox_of_the_current_period`.
