# review-1: A change in the block of the first beacon stopped the network

Found by a model-run review, with new seeds of the simulation (7 of 54 failed) and on real processes.

**How it showed.** With a change pending at the first block that adds a beacon, and any leader penalty in the epoch, every server
logged "refused a proposal" for every leader. No block followed.

**Cause.** A block may omit the first beacon, because an older block log does. `execute_block` decided that by comparing control
digests before `create_header` had reset the penalties for the change. The digests differed, so it removed a beacon that the
leader had added.

**Fix.** The header is created first, and the beacon is dropped only if the control digest then differs. Every block that was valid
before has the same result. There is no cost.

**Tests.** `the_block_that_adds_the_first_beacon_may_hold_a_change_and_penalties` and `only_the_first_beacon_may_be_omitted` in
`ledger/tests.rs`. Their first version used a time 11 minutes after the start, where a period of one hour has no beacon yet, and
so failed for the wrong reason. The simulation ran 4 seeds, which hid the bug. It now runs 50, 6 at once, and names each that fails.
Any change to the replica moves a seed's random draws, so the unit tests are the lasting ones.
