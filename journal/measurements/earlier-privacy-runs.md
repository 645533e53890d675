# Earlier privacy runs

[privacy.md](../../docs/reference/privacy.md) has the current figures and the method. This entry records the builds behind the figures that predate 0.4.

| Run | Build | Result |
|---|---|---|
| The audit's sizes, timing and records, 10,000 pairs | Release builds of 0.2.0's development, with separate mixes, on a busy 32-core machine; commits 619fb0a to 0772b7e | AUCs of 0.494 to 0.514 |
| The same, on an overloaded host | 95351c0 | "Request or reply" had 0.543 and missed its goal, which the other rows met. [timing-1](../bugs/fixed/client/timing-1.md) then padded the upload's start |
| A watched source, with the same mean cover as today | 0.2.0's development, with separate mixes | An advantage of 0.140 ± 0.008 for one send, and 0.31 ± 0.02 for five |
| A watched source, in a small run | The first with mixing by the servers | 0.19 and 0.15, each ± 0.19, with a mean cover of 8.1 and 8.0 and controls of 0.98 and 1.00 |
| The two questions on syncs, 10,000 pairs | Before the fixed times of a sync's steps; then with them, on an overloaded host | 0.504 and 0.525; then 0.505 and 0.507 |
| `benchmarks/link_observer.py QCF --sources 400 --slot-s 600` | Separate mixes; recorded in 0256c89 | 0.19 ± 0.10 |
| The same | 2f3b8f5, which has no mixes | 0.99 |
| `qcf-lab flood --seconds 20` | Separate mixes; recorded in 0256c89 | 4.1 s for a proof of work; 1.9 records a second from 8 cores; p99 of 1.7 s against 1.8 s; all 48 and all 5,141 saved |
| Argon2 with AVX-512 | Recorded in 9c0f5b9 | 42 µs for an evaluation against 79, so 3.6 records a second from 8 cores (computed) |

In the watched-source experiment, a hop whose permutation the observer knows is run as one that keeps the order of its rows. For real rows against
cover, the audit seals the clients' records, derives as much cover, and decrypts both with a key of its own.
