# journal-2: Attestation retries kept their lane full

A lead of a model's reading, shown by the simulation below. With readers on each of 13 servers, 2 s of slow links left 0% of the reads attested after the links had healed. Every read then waited for a block, and so for a leader. Two tries on real processes, with 5 of 13 servers paused for 3 s, showed nothing: the busy host could not carry the read load, even before the pause.

**Cause.** At full load, the rounds alone take 94% of each peer's rate in the lane. Retries came on top. Once requests queued for longer than the retry interval, every round was retried, which kept the queue full.

**Fix.** Rounds and retries share one request for each round interval. A new round never waits for a retry.

**Cost.** At full load a round that has missed its quorum is not retried, so its readers wait for a block.

**Test.** `attestations_resume_after_a_delay_spike_under_full_read_load` in the simulation.
Without the fix it failed with 0% attested. `retries_get_only_the_rate_that_new_rounds_leave` tests the rate itself, and without the fix counted 83 and 140 requests a second in place of 20.
