# memory-1: verifying work fragmented a server's heap

**Found by** the promise check's rule `growth`, on 40 servers: 15 of 34 honest ones grew by up to 437 MiB, against a limit of 295. No release had it at that size.

**Cause.** Each verification allocated 256 KiB for Argon2. Small allocations that lived longer, such as the entries of the cache of proofs, then pinned the freed blocks.
With `MALLOC_MMAP_THRESHOLD_=131072` the growth vanished, which pointed to the allocator and not to a leak.

**Fix.** Each thread keeps one buffer.

| Resident memory of 4 servers after 200 sends a second for 30 s | MB |
|---|---|
| 0dcaf61f | 368 to 459 |
| With the cache of proofs, cab21e62 | 468 to 652 |
| With one buffer for each thread, b3127c9a | 77 to 85 |

**Tests.** The rule `growth` failed without the fix. `puzzles_share_the_memory_of_their_thread_without_affecting_each_other` checks the reuse.
