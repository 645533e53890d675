# hop-2: a link to an exit stayed blocked while its batch moved

**Found by** the runs for [hop-1](hop-1.md), with a default slot's batch between two mixes on 256 kbit/s.

**How it showed.** An entry's first 16 parts share the link and fail together. In 1 of 8 runs on 95351c0 no part moved for so long that the link was blocked, and it still was 55 s later, when the run ended.
In a run with only the fix of hop-1, the entry made no offer with that exit for 150 s, until the whole batch had arrived.

**Cause.** Progress was recorded only when a transfer failed again or ended. mixes.md says that one moved part ends the block.

**Fix.** Each moved part is recorded at once. The link was then blocked in 3 of 5 runs, for about 5, 10 and 30 s.

**Not changed.** That short block follows the rule of [chain-1](chain-1.md): no part has moved for 30 s. Senders take a later slot, and nothing is lost.

**Cost.** None.

**Test.** `first_moved_part_unblocks_the_link_while_later_parts_are_running` in `qcf-mix` was seen failing without the fix.
