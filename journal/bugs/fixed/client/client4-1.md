# client4-1: after a repeated restore in a later period, a fresh fetch skipped a reply for good

**Found by** a model-run test of the clients, on 95351c0. The fix of [client-7](client-7.md) had caused it.

**How it showed.** A profile restored on day 25 and again on day 62, and that restore was interrupted after one reply mailbox. The next fetch exited with 0 without a reply of day 35.

**Cause.** A restore gives the request a key whose polling window starts on that day. An existing subscription got no cursors for the periods since its last read.
Once such a period was its first open one, the read started at the window's start.

**Fix.** A restore gives the subscription cursor 0 in each retained open period that has none, as it does for a new one, and for decoys too.

**Cost.** A period that the upgrade has reopened ([slot-1](slot-1.md)) is read from its start if a restore comes before the first fetch.

**Test.** `repeated_restore_in_a_later_period_skips_no_reply`, which failed without the fix.
