# privacy-16: a reporter was told to check again after her time to answer

**Found by** a model's reading of cf182ff, as a lead.

**How it showed.** The advice to check again named the day on which the servers may delete unread requests, up to 60 days ahead. A request can be answered for 30.

**Cause.** The sentence knew only the retention.

**Fix.** For a registered profile it names both limits.

**Cost.** None.

**Test.** `completeness::one_fetch_reads_every_mailbox_and_a_sync_those_that_are_due` in the end-to-end tests.
