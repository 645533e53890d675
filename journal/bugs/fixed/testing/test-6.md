# test-6: a repair test damaged unused bytes if cover arrived first

**Found by** a model-run test of the suite on 2 cores, on 95351c0 at a host load of 170.

**How it showed.** `damage_on_every_server_heals_while_they_run_and_when_they_start` timed out. Only server 0 had logged a damaged extent.

**Cause.** The test took the file's first extent for the reporter's. After a slow registration it belongs to another mailbox's single cover record, so three of the four changed bytes were in no record.
A sleep of 20 s before the registration gave the same failure. The servers were right.

**Fix.** The test finds the extent in the owner table. With that sleep it passes, and its limits and assertions are unchanged.

**Cost.** None.

That run of the suite had one more failure among 1,565 tests: `forged_receipt_is_discarded` missed its limit of 3 s for registrations. On two cores it did so in 3 of 4 more runs at a host load of 40 to 170, and in none of 3 on a quiet host.
