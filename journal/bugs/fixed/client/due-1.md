# due-1: an accepted entry promises a delivery time that has passed, and the note's prompt appears twice

**How it showed.** A model-run test saw the first in an outage, and the second on a terminal.

| Part | Cause | Fix |
|---|---|---|
| The time | One sentence served before and after it | Five minutes after it by the device's clock, the entry says that the delivery was due, and is late after an outage |
| The prompt | After a prompt that ends with a line break, the line editor redraws one row too low | The prompt ends with `> ` |

**Test.** `accepted_entry_promises_no_delivery_at_a_time_that_has_passed`. The prompt has none, since no test emulates a screen. It was checked in tmux at five widths.

**Left.** Dense English still takes two records from about 340 characters, which is what the compression achieves. The counter shows the true size.
