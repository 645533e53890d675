# snapshot-2: a watch on a slow disk locked out other commands

**Found by** a model-run test of the fix of [store-2](store-2.md), which caused it.

**How it showed.** Beside `qcf watch --interval-s 1` with delayed syncs, `qcf inbox` and `qcf fetch` failed after 20 s without the lock. `qcf wipe` gave up on the lock, and a commit wrote over its zeros.

**Cause.** Polls no longer wait for commits, so the next commit was due as soon as one ended. SQLite's lock has no queue, and a waiting process tries it every 100 ms.

**Fix.** After a second of commits without a gap, a watch starts none for 250 ms. Polls and decryption go on.

| Sync | Failed before | Failed after | Longest command after |
|---|---|---|---|
| 500 ms | 1 of 7 | 0 of 30 | 2.9 s |
| 800 ms | 4 of 5 | 0 of 18 | 9.3 s |
| 1200 ms | 4 of 4 | 0 of 13 | 13.5 s |

At 800 ms, a commit wrote after 5 of 12 wipes before, and after 0 of 12 with the fix.

**Cost.** A watch that commits continuously stores a message up to 250 ms later, and pauses for a fifth of the time at most.
The pause follows from the commits' duration, which messages lengthen. Where a poll still waits for a commit (see store-2), it can thus wait 250 ms longer, and a kill can repeat that much more. No other poll waits for the pause.
By reading, a single commit of over 5 s still outlasts a wipe's wait for the lock.

**Tests.** `watch_leaves_the_lock_to_other_processes_after_a_slow_commit` and `read::commit_pacer` in `qcf-client`.
