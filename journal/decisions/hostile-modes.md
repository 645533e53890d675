# The hostile modes, and a checker that fails them

## Problem
One Byzantine server of seven stopped release 0.1 until the end of the trace, and every test passed.
No mode made an honest server work, and the checker had no rule to break: it measured a stall only in
the 5 s after a leader's crash, needed 100 operations there, accepted `unknown`, and saw no vote. P6 was
`not_exercised` in every test on real processes, and that verdict passed.

## What the modes do to the replica of 0.1
Release builds of the replica of 0.1 with the modes as first written, 100 ms round trip, 20 sends a
second for 25 s, the mode from 2 s. One run each, on 32 shared cores.

| Mode | Byzantine | Longest gap in receipts | Honest memory | Load average |
|---|---|---|---|---|
| `withhold`, as a control | 4 of 13 | 0.6 s | +4 MiB | 73 |
| `exhaust` | 1 of 7 | 34.7 s, to the end | +2,470 MiB | 21 |
| `exhaust` without its large messages, which leaves incomplete proposals and page queries | 4 of 13 | 28.5 s, to the end | +77 MiB | 72 |
| `forge_certificate`, with a restart of all | 2 of 7 | 35.3 s, to the end | +9 MiB | 21 |
| `flood_records` | 1 of 13 | 4.2 s | +110 MiB | 21 |
| `invalid_block` | 1 of 7 | 1.3 s; 0.8 s | +11 MiB | 21; 15 |
| `invalid_block` | 4 of 13 | 9.4 s | +32 MiB | 74 |

One twin with 8,192 paid records blocked a voter for less than the limit on this machine. The stall
needs several leaders in a row, or a busy machine.

## Choices in the modes
- **The Byzantine servers withhold their votes for honest leaders.** Otherwise a mode must slow f + 1
  honest servers; now one is enough. They vote for each other, so that they keep their turns.
- **`exhaust` proves no fault.** Its first version sent 5 MiB of addresses. Once admission disconnected a
  peer for that, its test passed because the mode no longer reached anybody: honest servers used 0.16 of a core.
  The test now fails if a server that gets only the quota disconnects it. `garbage` and `forge_certificate` cover the provable faults.
- **One type at a time.** Mixing all types evenly dilutes the costliest, and which one that is changes
  with the server. So each channel gives three quarters of its messages to one type for 4 s.
- **What exceeds the quota goes to a few targets, which change.** Quotas are for each receiver, so a target
  gets the same load, and the sender stays connected to the others when a target disconnects it.
- **Work is free in `hostile`.** A block of paid records takes 2,000 core-seconds at the default
  difficulty, which is 14 cores for the lifetime of its records: cheap for an attacker, and impossible
  for a test. At difficulty 4, verifying costs the same. Honest senders wait the 250 ms instead.
  `flood_records` limits itself to the work of 64 cores.
- **A twin's header follows its broken rule.** With the valid block's header, the comparison of headers
  refuses every twin, and a voter without the replay check would pass. The executor takes a record's
  key and leaf apart from its submission, so the mode appends any leaf without a second executor.
- **Each voter gets another rule in one turn.** A skipped leader loses 8 rotations, then 32, so one rule
  a turn would take many minutes for 17 rules.

## Choices in the checker
- **Senders record their own votes.** Receivers would hold each vote 39 times, and would miss one that
  a partition dropped. A thread of its own writes them: on the engine's task an append could wait for the
  disk, and a write every 25 ms would lose the votes just before a kill, which are those that a restart may
  contradict. Only conflicting votes, and one more for each server, are verified.
- **A gap needs 10 operations, or a stalled chain.** One registration may take 3 s with 13 faulty
  servers, and that is latency. A count alone would pass a dead network under a sparse trace.
- **Only operations that begin while service is expected count as pending.** One that began in an outage
  may wait out its timeout.
- **Notarizing one block and finalizing another is allowed**: an equivocating leader causes it.
- **The bounds on growth are meant to catch queues without a limit.** `hostile` at 7 servers used 111 of
  253 MiB of memory and 23 of 140 MiB of disk.
- **The report ends an outage at the next receipt**, and not after the checker's 5 s, so that the seconds
  just after a restart count towards the goal of `hostile`.

## Wrong guesses
- *The smallest cluster shows each fault.* At 4 servers without delay, 0.1 passed the test of
  `forge_certificate` with a gap of 0.5 s, and at 7 that of `flood_records` with 0.6 s. The tests now
  use 7 servers and a round trip of 100 ms.
- *A twin reaches its voter.* With the check of the view removed from the voter, no honest server voted
  for `wrong_view`: admission drops a proposal for another leader's view, and the voter then asked for a
  block that the leader's replica did not have. The mode now answers that query itself.
- *A forged vote in the current view conflicts with nothing,* since the mode withholds the engine's. The
  engine had already voted in the view in which the mode began, and five servers disconnected it.
- *`hostile` at 16 servers found a stall of 39 s.* The same happened on a tmpfs, and `withhold` beside it
  had a gap of 0.5 s. But an honest server's threads ran for 0.34 s of each second and waited 3.8 s for a core.
  It shows how steeply service ends when every honest vote is needed and cores are short, and not what 2 cores carry.

## `hostile` on 40 machines
Servers pinned to 2 cores of 4-core virtual machines, 100 ms round trip, 3 relays and 6 load machines.
Every whole run is listed. Gap and submit leave out the restart, which is timed to the next receipt.
[peer-admission.md](peer-admission.md) has the first run, with seed 1.

| Seed | Code | Violations | Gap | Submit p50 / p99 | Restart |
|---|---|---|---|---|---|
| 2 | 78ad938 | 3,915 | 8.5 s | 1.12 / 8.96 s | 9.4 s |
| 3 | With flooders left out of blocks, smaller budgets, and dialing in one direction | 0 | 2.8 s | 0.69 / 2.68 s | 1.3 s |
| 4 | With a limit on each origin's work in a block | 0 | 1.3 s | 0.59 / 1.53 s | 3.1 s |
| 11 | f8a9efa, which halves the bursts; one honest machine starved | 40 | 3.0 s | 0.98 / 3.46 s | 4.2 s |
| 12 | The same | 950 | 2.7 s | 1.08 / 4.31 s | 3.2 s |
| 21 | f8a9efa, that machine replaced | 0 | 1.1 s | 0.60 / 1.62 s | 2.3 s |
| 22 | The same, the second trace on that cluster | 1 | 2.4 s | 0.59 / 2.56 s | 2.4 s |
| 23 | The same, the third | 20 | 3.2 s | 0.58 / 3.27 s | 1.4 s |
| 31 | 3bf5d71, with a second hedge round of three; each a first trace | 0 | 1.9 s | 0.59 / 2.55 s | 1.4 s |
| 32 | The same | 0 | 2.1 s | 0.56 / 2.33 s | 2.1 s |
| 33 | The same | 0 | 1.3 s | 0.56 / 1.48 s | 2.3 s |

Seed 13 was aborted to replace the machine.

- **The spare CPU is small.** At peak load the median server's cores are 0.75 busy, the tunnel included, and the
  slowest 1.2. With seed 2, `exhaust` took them to 1.8, and drew 58 MB/s of responses from each server.
- **One missing record costs a round trip.** A view took 145 ms with 40 voters, 190 ms with 27, and 330 to
  450 ms once voters had to fetch from the leader, with half of the CPU idle.
- **Refunds made paid records unlimited.** After the restart with seed 3, four servers with `exhaust` cost each
  honest one 0.36 core of Argon2, and views took 300 to 530 ms. Their records were committed, so their cost was
  refunded and they never counted as flooders. Each origin now has an n-th of 100 ms of work in a block;
  views in that stage then took 170 to 330 ms.
- **A starved honest server is a 14th fault.** With seeds 11 and 12, the hypervisor took 1.7 of one machine's 4
  cores. Its cores were 1.8 busy before any fault. Any later run should read the steal time first.
- **The first 15 s of a later trace** were not traced on these machines; [test-4](../bugs/fixed/testing/test-4.md) has the causes on one. With seeds 22 and 23, the longest gap lies in the stage of
  `invalid_block`, where honest views failed between those of faulty leaders, and the last server committed 400 ms after
  the first. A fourth trace, `leader-crash`, had the same lag and lost a view at 3.5 s, before any fault, and the first trace
  did not. We first blamed the previous trace's dump. At 7 servers, two that had run `exhaust` still blocked four honest
  peers for 8 s after the dump, and reported `active`. A trace now waits until no server blocks a peer. Seed 23 also had refusals from overloaded relays.
- **The p99 has a floor near the goal.** While 13 servers' records are left out, one submit in 130 goes to
  four of them in a row by the client's model, and takes two hedging delays, about 1.7 s. Many single seconds show that p99. A
  second round of three, which makes it one in 510, removed most of those seconds, but not the miss.
- **The rest of the p99 follows the gaps.** The onset of `exhaust` caused a gap of about 2 s with seeds 31 and 32.
  For about 10 s after such a gap, and after the restart, the median is normal and the p99 of each second is 2.4 to
  4.7 s. That fits clients that triple their hedging delay after a relay has reported congestion, so that one
  submit in ten waits 1.8 s behind two Byzantine servers. It was not confirmed.

`ramp`, once, at 6d25bd6: 8,000 sends a second, and a p99 of 1.28 s at 10,000. The 14,000 of 0.1 had 24
relays and 15 load machines, and here the generator fell 6 s behind, so the two do not compare.

## With mixes and attested reads
40 servers at `--scale 0.1 --rtt-ms 100`, on 16 cores of a busy machine. `flood_records` and `exhaust` saturate them, and the
liars take 5 to 7 of them. One run each; gap and submit leave out the restart.

| Code | Violations | Gap | Submit | Fetch |
|---|---|---|---|---|
| Before | 1 | 3.7 s | 1.19 / 4.16 s | 0.40 / 4.26 s |
| Proposals carry records with work; liars stay connected; no shedding; blame after 6 round trips | 2 | 4.0 s | 1.36 / 4.70 s | 0.43 / 3.21 s |
| Blame after 10; exits hedge at several servers | 2 | 3.1 s | 1.08 / 2.77 s | 0.41 / 3.65 s |
| With the reads' new hedging; 32 cores, but a disk that other jobs saturated | 1,190 | 28.7 s | Failures | 0.42 / 12 s |
| The same code in a tmpfs | 3 | 7.2 s | 0.87 / 6.36 s | 0.42 / 2.53 s |
| Shedding restored, in a tmpfs | 0 | 2.4 s | 0.88 / 2.10 s | 0.38 / 1.94 s |

What made the tail:

- **Each faulty leader's first turn** costs 0.6 s, and 13 of them touch a tenth of the slots. The slowest submits without a fault
  take 1.0 s, so the p99 stays above 1.5 s.
- **Records gossiped to the leader alone** cost every view a round trip. A block has 40 records with work at most, so a proposal
  now carries them. `flood_records` went from 6 or 7 blocks in 2 s to between 8 and 11.
- **Silent liars held a slot's group** for up to 7 s while blocks flowed, until exits hedged at several servers.
- **The onset of `exhaust`** fails honest views while cores are short, and their penalties displace the liars'.

**The lab's liars blocked honest peers.** A mode's queries bypass its own replica, which takes the responses for unsolicited
ones. The lab now discards them. In a later trace, such blocks would have been additional faults.

**Wrong guess.** Fixed quotas seemed to make load shedding unnecessary: it saves 0.16 of a core, and faulty leaders can trigger it.
But every run without it stalled at the onset of `exhaust`, so it is back. The machine was also quieter in the last run, so its gain is not isolated.
