# The vote journal in pairs of copies

## Problem

The engine kept a file for each view. It takes a damaged page for an interrupted write and forgets the vote, so qcf parsed those files, corrected them, and guessed between torn and damaged pages with an unsynced side file.
A model's review counted 23 bugs there, and [recheck-5](../bugs/open/server/recheck-5.md) and [resize-4](../bugs/open/server/resize-4.md) could not be closed with one copy of each vote.

## Options

| Option | Syncs for each view | Verdict |
|---|---|---|
| One file for each view, and `synced-sizes` (before) | 7: four appends, two for the new file, one for the removed one | Signs twice after two faults |
| Keep that journal, add the latest votes in two copies, and discard a damaged journal | 9 or 11 | The review's proposal, not built. The votes alone do not end an outage: a server that voted to finalize a view may not nullify it, and needs the notarization that it discarded. One flipped bit on every server would then stop the network. It also needs a second gate before votes and certificates leave. |
| Mirror each file of that journal | 14 | Not built. A file that is missing in both still looks like one that was never written. |
| Both copies in one file, or synced in parallel | 4 | Not built. A power loss can tear both, which looks like the loss of both. |
| The whole journal in memory, and two copies of it that are synced in turn | 6: two for each of the two votes, and one for each of the two certificates | Built in 09ada847, and replaced. A vote waited for two syncs: with f servers down and one whose syncs take 100 ms, the simulation showed gaps of 6 to 11.6 s between commits. |
| **The whole journal in memory, and two pairs of copies; a write syncs both files of the older pair concurrently** | 8, in 4 rounds | Chosen |

The engine already syncs its journal before a vote leaves, so the storage below it is the only gate. A copy holds the certificates too, so either one alone ends an outage.

## Details that matter

- A write always goes to both files of the older pair, also for a certificate. Otherwise a torn write could leave a vote in one copy or none.
- The first design had no sequence file. A lost write in one copy beside a destroyed other copy then looks exactly like a power loss in the first write, which is recheck-5 again. The file is written after both syncs, so it never overstates. Syncing it would cost a third sync for each vote.
- That file lies outside `votes/`, so it also shows that the directory was deleted or restored alone.
- A start replaces all copies by renames, because after a failed sync the page cache may hold a vote that the disk lacks.
- A copy ends with parity that locates a flipped bit. The first design searched for it, which failed for a large journal ([signer-7](../bugs/fixed/server/signer-7.md)).
- A copy is padded to whole pages and rarely changes its size, so that a sync writes no metadata.
- The copies lie where 0.3.0 refuses a foreign file. A downgrade therefore fails, instead of voting with an empty journal.
- Lost views are gone. One from an earlier release becomes a resolved restore mark. A pending mark would have stopped an upgrade of all servers at once, since those directories stay long after their views are final.

## Cost

Each write covers the whole journal. While views end without any finalization it grows by a few hundred bytes for each, so such an outage makes each write slower until the next final block.

`strace -c` on the journal's thread of one of 4 idle servers, for 8 s and one run each, at a load of 45 on 32 cores:

| Build | Views | Syncs | For each view |
|---|---|---|---|
| 0.3.0 | 44 | 308 | 7 |
| Two copies | 41 | 246 | 6 |

The table is of the design with two copies. With pairs, a vote waits for one round of syncs, a process has one more thread, and one more triple of faults goes unnoticed: the destruction of both newest copies and a power loss that outdates the sequence file, which looks like a torn pair. No view creates or removes a file. The view counts say nothing about latency: the second build was a debug build. The commit before the change is 84d48077, and the one after is 09ada847.

`storm --scale 0.1` with 40 servers, `--rtt-ms 100 --direct-backlog` and no cover, 22ce8ca5 alternately with c5475ac7 on an idle machine with 32 cores, seeds 1041 to 1043:

| Measure | 0.3.0 | Pairs of copies |
|---|---|---|
| Interval between blocks | 146.6, 145.9 and 146.2 ms | 142.9, 142.5 and 146.9 ms |
| CPU time | | 0.7% more |
| Longest gap between blocks, at the kill | 0.6 s | 1.06 s once, which was not traced |

No run had a violation. That disk syncs in 0.1 ms, so [stall-1](../bugs/fixed/server/stall-1.md) has the cost on a slow one, and the syncs that were then removed.

## Tests

The simulation runs the same order of writes, and a power loss destroys the pair that is being written. Seeds 77000 to 77099 passed both seeded tests, on 09ada847 before it was rebased onto the servers' mixing.
Seeds 88000 to 88099 passed them on 6e526d33.
