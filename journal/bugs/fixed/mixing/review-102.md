# review-102: envelopes for the last open slot make blocks refuse every send for 80 minutes

**How it showed.** In a model's review of 0dcaf61f, with a test of the executor.

**Cause.** One limit covered all unfinished batches. A batch cannot finish before its slot begins, so envelopes for the fifth open slot held the limit for four slots.

## Fix

An envelope counts against the batches of its own slot and of the slots that have begun. All batches together stay within five times the limit, which bounds the control state when 121 short slots are open. The rule takes whatever the old one took and changes no state, so stored blocks execute as before, without a version.

| Option | Verdict |
|---|---|
| A smaller limit for later slots | It refuses what was promised, and makes it cheaper to block the next slot. |
| Count all slots up to the envelope's | A full next slot still blocks every later one. |
| **Its own slot and those that have begun** | Chosen. Blocking a slot costs that slot's whole limit, which is the price that `pass_limit_per_s` suggests. |

**Cost.** A flooder who pays five times the work can make the servers hold five times the envelopes and outputs. The control state can grow by 200 kB.

**Tests.** `a_full_later_slot_leaves_the_capacity_of_every_other_open_slot` and `the_last_open_slots_together_leave_the_capacity_of_the_current_one` both failed without the fix. The review's own test passes too, with 1.2 million envelopes and with 256 batches.
