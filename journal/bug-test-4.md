# test-4: failures that nobody had traced

**Found by** a model-run review of the journal. Each was run again once, at 6f6933b on 32 cores. The third, a race without a test, is in [its own file](bug-test-4-answers.md).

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
With 16, later traces were not worse at p99. Their longest gaps lay in the stage of `invalid_block`, as on [40 machines](hostile-modes.md), and were 0.5 s longer than the first trace's.

**Not traced.** Why that stage is slower in a later trace, and whether the growth with 40 servers remains on separate machines.

## 500 sends a second with 40 servers

`promise-check/run --servers 40 --load-per-s 500 crashes` passed, although a median of 52 tasks were runnable: 56,931 sends were saved, and the slowest took 4.8 s.
