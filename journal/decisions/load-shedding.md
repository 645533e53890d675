# Does a lagging server's load shedding help?

A server whose event loop runs 5 to 15 ms late refuses reads and sends ([storm-1](../bugs/fixed/server/storm-1.md)). No run had reached that lag.

`benchmarks/starved_server.py` runs 5 of 7 servers on one core each, and stops and continues one of them, as a busy host does. Busy loops beside it would be a poor model, since the kernel prefers a thread that has just woken.
Release builds of 333d98c2, with a temporary switch, ran side by side on other cores of one 32-core AMD EPYC. Each cell has three runs.

| Setting | Shedding | Acceptance p99, s | Fetch p99, s | Failed sends | The generator's start delay p99, s |
|---|---|---|---|---|---|
| Stopped for 50% in pauses of 10 ms; 200 sends and 800 fetches a second | On | 10.6, 2.36, 1.83 | 8.8, 2.05, 1.07 | 4, 0, 0 | 2.56, 0.39, 0.14 |
| | Off | 12.0, 2.82, 1.81 | 10.0, 2.67, 1.07 | 14, 0, 0 | 2.83, 0.39, 0.09 |
| Stopped for 80% in pauses of 20 ms; 100 sends and 400 fetches a second | On | 2.40, 2.44, 2.39 | 1.19, 1.26, 1.17 | 0 | 0.15, 0.30, 0.25 |
| | Off | 3.02, 2.32, 2.81 | 1.78, 1.23, 1.63 | 0 | 0.60, 0.16, 0.45 |

Shedding was better in four of the six pairs, and within 0.12 s in the other two. **That is weak evidence.** The generator was later in three of those four runs without it, and the two variants had different cores.
The runs did not record the lag or the refusals. By computation, the pauses alone make the lag 2.7 ms in the first setting and 9 ms in the second.
A third setting, with two cores and pauses of 40 ms, gave no report for either variant, for an unknown reason.

Shedding stays, with its thresholds, since it never cost much. It is no large gain: a server that lost 80% of its time failed no send without it either, and blocks stayed within 0.9 s of each other.
