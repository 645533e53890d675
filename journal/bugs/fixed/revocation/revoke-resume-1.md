# revoke-resume-1: a revocation that was resumed after its block spared a later device

**Found by** a model's review, and shown by a model-run test on real processes: the intruder read a request that was sent after "Every other device is revoked".

**Cause.** The repeated call only collected the keys of the old block, and reported what its claim had asked for.

**Fix.** A revoking call continues an attempt only while no block has it. Otherwise it starts a new claim, so its block always follows its start. An ordinary registration never reports a revocation.

**Rejected.** Looking for later notices and revoking again only if there is one misses [a copy of the profile](desk-106.md), which posts none.

**Cost.** A call that stops in the seconds between its block and its keys costs new codes or a new email, and a second entry. The proof cannot be used again, or a copy could use it too. So the earlier promise that a repeated command continues with its codes holds only up to the block (desk-205). The error of missing codes says why.

**Test.** `a_repeated_revocation_cuts_off_a_device_that_registered_after_the_interruption` in the server's simulation.
