# desk-205: a revocation that stops after its block needs new codes (open)

**Found by** a model-run attempt to break [desk-106](../../fixed/revocation/desk-106.md) and [revoke-resume-1](../../fixed/revocation/revoke-resume-1.md), whose cost it is. A repeated command used to continue with its codes for a day.

**Why it stays.** Whatever lets the profile finish also lets a copy of it finish, and get the new keys unseen. So the key that finishes is never stored. The interval is the seconds between the block and the keys.
The other devices are cut off by then, and no request is lost: the next registration gets the keys of every generation.

**Test.** `a_revocation_that_stops_after_its_block_continues_with_its_codes` is expected to fail.
