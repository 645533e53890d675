# replay-1: a seed with Byzantine servers did not replay exactly (open)

**How it showed.** Two runs of seed 10 of `holds_every_limit_with_byzantine_servers_after_random_faults` in one process had different blocks or votes, on a branch just before 097d0cf3. Both passed every check.
Ten other seeds replayed exactly there. On c9b32a84, 33 runs of seed 10 in 11 processes were all equal, so the difference could not be traced.

**Cause.** Unknown. Reading excluded the hash maps of the chain, the assembler, the admission and the pending queries, an unbiased `select!` in the replica, and the order of directory listings.
Two sources remain that this scenario should not reach: a store's snapshot lists its lengths in the order of a hash map, which matters to a bit flipped in that file, and the answer to a sync's upload draws its nonces from the operating system.

**Test.** `a_seed_replays_the_same_run_with_byzantine_servers`, which is ignored because it fails only in some runs.

**A lead.** `holders_that_withhold_their_stripes_cost_an_attester_one_full_wait` has a fixed seed, and its times differ in nearly every run, by up to 80 ms. It takes 11 s, so it is a better case to trace.
