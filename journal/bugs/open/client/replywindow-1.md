# replywindow-1: an outage does not extend the time for a reply (open)

**Found by** a model's review of [the close of a period](../../../decisions/period-close.md), and reproduced in the client's simulation.

**How it shows.** After an outage of a month a request arrives, and a reply to it is refused as too late.

**Cause.** Both sides compute the 30 days from the record's expiry alone, so that they agree without a message.

**Not tried yet.** Both could add the outage, if a header kept its length for as long as a reply can follow. A source with an earlier release would stop reading, and the reply would be lost in place of refused. So the request would have to say that its sender knows the rule.

**Test.** `request_that_an_outage_delays_by_a_month_can_be_answered` is expected to fail.
