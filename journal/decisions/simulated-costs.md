# Costs of work, and Byzantine servers, in the simulation

## Problem

In release 0.1, one lying server of 7 could stop all receipts by making its peers decode addresses,
and the simulation could not show it: work took no time, queues had no bound, and no server lied in
a seeded run.

## How work is charged

| Option | Replays a seed | Sees undeclared work | Verdict |
|---|---|---|---|
| The replica declares each job's cost | Yes | No | The faults were all work that nobody had thought costly |
| Charge the thread's real CPU time | No | Yes | A failure could not be replayed, and a busy host would fail the tests |
| Count allocations | Nearly: hash tables and lazy statics vary | Partly | Misses pairings, which allocate nothing |
| **The primitives count themselves at fixed prices** | Yes | Every hash, signature, Argon2 evaluation, decoded byte and address, whoever calls it | Chosen |

The last one misses plain loops. So each poll's real CPU time is also summed, and compared at the end
of a run with the charge, scaled by the host's speed before the attack. It never feeds back into
simulated time. In 18 sampled servers the scaled time was 0.3 to 1.1 times the charge, and the
limit is 3 times plus a quarter of a core. The replica's peer budgets use the same meter.

Prices, from `operation_costs` in a release build on an AMD EPYC, five runs with other load on the
host. The price is near the slow end, since a 2-core server is often two threads of one core.

| Operation | Measured | Price |
|---|---|---|
| Verify a proof of work | 401 to 623 µs | 600 µs |
| Verify a BLS signature | 0.99 to 1.52 ms | 1.48 ms |
| Sign a vote | 153 to 210 µs | 205 µs |
| Verify Ed25519 | 46 to 74 µs | 69 µs |
| Hash 1 MiB | 682 to 890 µs | 901 µs |
| Decode 3,000 submissions | 137 to 202 µs | 172 µs |
| A Punycode address of 169 bytes | 6.1 to 9.4 µs | 13.5 µs |
| `fdatasync` of 4 KiB | 0.65 ms median, 1.4 ms p90 | 1.5 ms |

A poll runs in an instant, so its cost is known only afterwards. Sleeping after the poll would let a
worker hand over a result before it has paid for it. So each wakeup and message of a poll is recorded with the cost
up to that point, and released when the task has had a core for that long.

Memory is counted by a global allocator that tags each allocation with its server. Counting by
thread, as the existing crates for this do, fails because one server frees what another allocated.

## Do the tests fail on the old replica?

Run on the replica and engine of release 0.1 (with renames and the meter only), 7 servers of which 2
are Byzantine and withhold their votes, with a heap limit of 64 MiB.

| Attack | Old | Rebuilt: longest stall, largest heap | At 40 servers |
|---|---|---|---|
| Unsolicited responses full of addresses | Heap over 64 MiB | 0.72 s, 1.7 MB | 0.61 s, 2.6 MB |
| Changes full of addresses | Heap over 64 MiB | 0.52 s, 2.8 MB | 0.81 s, 13 MB |
| Both, from a replaced server of 4 | Heap over 64 MiB | 0.30 s, 1.8 MB | |
| Forged certificates after a restart of all | Stall over 3 s | 0.55 s, 1.8 MB | 0.60 s, 2.5 MB |
| Staggered gossip | An honest leader excluded | 0.32 s, 13 MB | 0.42 s, 14 MB |
| Twins with 8,192 paid records, invalid or valid | Stall over 3 s | 0.35 s, 5.1 MB | 0.39 s, 11 MB |
| One-record page queries at 0.5 ms a read | No commit for over 3 s | 0.31 s, 5.9 MB | 0.35 s, 6.9 MB |
| 1,000 empty pending messages beside incomplete proposals | 2.45 s of CPU against 5 ms | 16 ms against 13 ms | |
| A follower without keys | Block log over 12 MiB | Within it | |
| A record of a deleted period | On all 4 disks | On none | |
| A clock 60 s behind | Still `active` after 10 s | Reported | |
| Paid records, distant votes, forged votes and changes, large proposals, other queries | Passed | At most 0.68 s, 17 MB | At most 0.79 s, 29 MB |
| Four lasting floods at once, with 500 records a second | Not run | 0.82 s, 25 MB | 1.12 s, 32 MB |

Without the restart of a lagging engine, two resumed servers with 25 ms syncs stall the network for
the whole 8 s of their test; with it, for 1.4 s.

Over 175 s of each flood on 4 servers the heap stayed near 1.8 MB. Large proposals held it at 4.7 MB
for a while, and paid records between 8.7 and 15 MB. Each epoch adds about 7 kB.

## Wrong guesses

- **The follower's test passed on the old code at first.** Once a journal sync took time, the
  follower's engine stayed in a notarized view long enough to have the block checked, and that sync
  sealed the segment. The fault needs a follower that gets its blocks late, so the test drops its proposals.
- **The two tests of a stepped clock pass on the old replica,** even with the runtime's clock stepped
  too. The freeze of 60 s therefore lies outside the simulated code, presumably in the peer network's
  rate limiters. Only the wrong status is reproduced here.
- **A Byzantine member seemed to veto a handover** by repeating another member's readiness statement.
  The simulated operator did not verify statements, and the real command does.

## What the seeded runs found

Of seeds 0 to 299 with Byzantine servers, one was that false alarm and one a stall of 3.1 s. After a
slow spell the timeouts stayed doubled for 256 commits, so each Byzantine view cost 1.1 s. A restarted
server, with the configured timeouts, also took an honest leader's slower heartbeat for silence. A
scripted run then showed one crash stalling for over 3 s, 10 s after a slow network had healed.
Both are fixed.

After those fixes, seeds 0 to 499 passed both with and without Byzantine servers.

The whole simulation now takes about 270 s of CPU on a busy host.
