# test-4: failures that nobody had traced

**Found by** a model-run review of the journal. Each was run again once, at 6f6933b on 32 cores. The third, a race without a test, is in [its own file](test-4-answers.md).

## 61,711 violations of P5 in a slot that was filled at 3,300 sends a second

`generate slots --servers 4 --slot-s 90 --compress-slot --seed 41`, replayed with `--backbone` at a host load of 16 at most. All 300,000 sends were saved, without a violation,
and the generator was 11 ms late at p99. The failing run had a load of over 100, so the host is the probable cause. The older code was not run again.

## Worse results in a cluster's later traces

`generate hostile --scale 0.1 --seed 702`, three times on one cluster with `qcf-lab host --rtt-ms 100`:

| Servers | Host load | Violations | Longest gap in blocks | `submit` p99 outside the restart |
|---|---|---|---|---|
| 40 | 53 to 107, beside other work | 0; 0; **4 of P6** | 1.6; 2.8; 4.8 s | 2.5; 2.9; 5.4 s |
| 16 | 18 to 38, beside a build | 0; 0; 0 | 0.9; 1.4; 1.3 s | 1.7; 2.0; 1.5 s |

With 40 servers, the last two gaps began with `exhaust`, at a load of about three times the cores. That proves nothing either way, and one machine cannot run that trace with cores to spare.
With 16, later traces were not worse at p99. Their longest gaps lay in the stage of `invalid_block`, as on [40 machines](../../../decisions/hostile-modes.md), and were 0.5 s longer than the first trace's.

The run with 16 servers was repeated without other work, on the disk at cceb0ea and in a tmpfs at 7d0d2c0. No trace had a violation.

| Files | Host load | Median interval of blocks from 20 to 40 s, ms | Longest gap from 5 to 20 s, s | Faulty leaders in a row in that gap |
|---|---|---|---|---|
| One disk for all | 8 to 29 | 164; 215; 192; 205 | 0.77; 0.82; 0.78; 1.38 | 1; 1; 1; 2 |
| A tmpfs | 3 to 21 | 141; 141; 140 | 1.31; 1.33; 0.79 | 2; 2; 1 |

**Causes.** The longest gap of `invalid_block` is 0.6 s for each faulty leader that the draw puts in a row, in a first trace as in a later one.
Later traces had slower views only when all servers shared one disk. In the tmpfs the third trace used a fifth to a half more CPU time in servers, relays and mixes alike, and its median `submit` took 0.79 s against 0.69 s.

**Not measured.** Which writes slow the shared disk, why that CPU time rose, and 40 servers on separate machines.

## 500 sends a second with 40 servers

`promise-check/run --servers 40 --load-per-s 500 crashes` passed, although a median of 52 tasks were runnable: 56,931 sends were saved, and the slowest took 4.8 s.
