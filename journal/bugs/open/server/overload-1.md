# overload-1: 2,000 sends a second exceed servers of 4 cores (open)

**How it shows.** These runs had 40 servers of 4 cores, 100 ms apart, 14 relays and no fetches. Each is one run. The refusals were clean, and every accepted send got its receipt.

| Load | Commit | Refused | Acceptance, median | Note |
|---|---|---|---|---|
| 13 killed; 2,000 a second for 30 s, between 500 a second | 0dcaf61f | 5,747 of 80,000 | 2.4 s | One load host had all the desks' sends, and ran 4.7 s late |
| The same, with uniform recipients | cab21e62 | 4,380 of 80,000 | 2.3 s | Blocks stayed at 3.5 a second |
| The same, with the relays' target at 10 round trips | 9ba84431, before a rebase | 20,800 of 80,000 | 9.6 s | Blocks stopped for up to 4 s |
| All 40; 2,000 a second for 240 s, in slots of 60 s | cab21e62 | 47,912 of 480,000 | 3.3 s | The servers computed for 81% of the time |

**Cause.** In the last run, agreement and the checks of envelopes took 1.3 cores of a server, mixing 1.3, and clients' requests 0.2. The ledger accepted 1,800 sends a second. Mixing appended only about 1,000 rows a second meanwhile,
in batches of 4,100 rows, so its backlog grew and the last delivery took 4 minutes. At 34 ms a row, 2,000 sends a second and their cover need 2.1 cores on each server for mixing alone.

The refusals are probably the relays': they shed sends once the mean age of waiting requests exceeds 3 round trips. The refused sends had made only 7 or 8 calls in 12 s, as a client does that backs off. The relays' metrics were not recorded.

**A guess that was not confirmed.** A bare quorum has a mean age above that target even when it keeps up, so the relays seemed to shed without need. With a target of 10 round trips, five times as many sends were refused.
That run also had a server that lost 58% of its time to its host, against 30% before, so it does not decide the question. 6ddc0286 restored the target.

**Since then** the mixer's [scheduling has changed](../../../decisions/mixing-throughput.md), and [a full backlog is reported](../../fixed/mixing/backlog-1.md). Neither has run at full size.

**Options, not built.** Less work for each envelope on every server, of which Argon2 is the largest part. Fewer calls than the 9 of a send with 13 servers down. More cores, which was not measured.

**Partly fixed.** With [cheaper checks](../../../decisions/argon2-library.md) and [evenly loaded mixers](../../../decisions/mixing-throughput.md), no send was refused in [either case](../../../measurements/write-path.md#sustained-sends).
It stays open because no run has shown that delivery keeps up for longer than one batch takes.

**Test.** None. It needs 40 machines.
