# inbox-1: without a quorum, a restore never ended while three periods were retained

**Found by** a model-run test of the fix for [client-12](client-12.md), which had caused it.

**How it showed.** In an outage that began in a period's first 180 s, the restore downloaded the oldest period again and again.

**Cause.** The search kept two cursors, on the wrong guess that the servers retain two periods, and counted any downloaded record as progress.

**Fix.** It keeps three, and only a cursor that has advanced counts as progress.

**Cost.** None.

**Tests.** `tests::restore::restore_without_a_quorum_ends_while_three_periods_are_retained` in `qcf-client`.
