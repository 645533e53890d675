# slot-1, runbook-1: after an upgrade in a period's first hour, a saved request was in no fetch

**Found by** two model-run tests of the upgrade from cf182ff. The fix of [mix-7](../separate-mixes/mix-7.md) had caused it.

**How it showed.** An exit held a slot of a period's last hour across the upgrade. The recipient had fetched with 0.2.0 over 180 s after the period's end.
The source got a receipt, and the recipient's fetches were fresh and complete without the request.

**Cause.** 0.2.0 closes a period in the profile after 180 s, and upgraded servers add to its logs for an hour.

**Fix.** The profile's upgrade reopens that period if its latest checkpoint is from that hour. The cursor is gone, so the read starts at the first records that outlive the period.

**Set aside.** Servers cannot keep such a period closed, since no block says which release built it. An exit could give up the slots that 0.2.0 opened, which loses accepted sends.

**Cost.** Only such a profile reads the period's last hour again, once. A message that she has deleted returns if it is from that hour ([vote-1](../../open/client/vote-1.md)).

**Test.** `upgrade_reads_the_end_of_a_period_that_release_0_2_has_closed_early` in `qcf-client`.
