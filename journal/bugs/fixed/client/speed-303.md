# speed-303: a slow disk shortened every upload, so that a queued note never left

**Found by** a model-run test on real processes. With syncs of 1.2 s on the device and servers 1 s from the relay, 3 of 3 uploads were unconfirmed.

**Cause.** The pause for the commit grows to 20 s on a slow disk, and counted against the 12 s from the terms to the answer. The release, the hold and the close then shrank to 3.2 s in all, so the upload had expired when it arrived.

**Fix.** The part of that pause beyond 2 s does not count. The schedule still depends on neither the queue nor an answer.

**Cost.** A sync on a slow disk lasts as much longer as its pause, within its time budget.

**Test.** `slow_disk_does_not_shorten_the_hold_of_an_upload` was seen failing without the fix.
