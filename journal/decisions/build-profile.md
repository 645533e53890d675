# The profile that tests are built with

The allowance of the failed test below no longer exists; see [passes.md](passes.md).

## Problem
CI should end within 15 minutes on two cores, from a cold cache. The workspace has about 630 build
units, and its tests run real clusters with real timeouts.

## Measurements
CPU time (user and system) of a cold `cargo test --workspace --no-run`, one run each. The 32-core
machine was shared, at a load of 60 to 200, which inflates CPU time. The later rows had more code.

| Profile | Build | Tests |
|---|---|---|
| Workspace at level 1, all dependencies at level 3 | 33 min | Not timed |
| Level 1; cryptography at 3; large unused crates at 0; no debug assertions in dependencies | 24 and 25 min | 8 min of CPU; all passed |
| Level 0; cryptography at 2 | 13 min | 13 of the lab's 19 end-to-end tests failed at a load of 200, using 26 min of CPU. With the first profile, minutes earlier, one failed and they used 4 min. |

A cold `cargo clippy --workspace --all-targets` took 7.6 min of CPU with the second profile.

`[profile.dev.package."*"]` overrides `build-override`, so level 3 there also optimizes `syn` and
every procedural macro, at 15 to 35 s each.

## Conclusion
Level 0 looked best after a first run in which every cluster test passed. That was a wrong guess: a
cluster that falls behind does more work, so on a busy machine it saves nothing and fails. The second
profile is the best of the three, and is the one in `Cargo.toml`. It totals 40 min of CPU as measured here, so a cold run on two cores
probably still misses 15 minutes; that run was not made. On the 32 cores it took 7 min.

## The README's commands on two cores
A fresh clone at commit 90ace9f under `taskset`, with the crates already downloaded. Other jobs shared the two cores.

| Command | Wall time | CPU time |
|---|---|---|
| `cargo run --release --bin qcf -- demo` | 15 min 45 s, of which the demo took 35 s | 27 min |
| `cargo test --workspace` | 28 min, of which the build took 17 | 39 min |

One test failed: the lab's `flood` mode. The flood uses up the allowance, so one process solves the proof of work of about
30 senders (6.9 s of Argon2) beside four flooded servers (18 s of CPU), and some sends pass their 12 s. When a model ran it on two
cores, that trace failed in 2 of 4 runs. Once a single server could no longer take the whole allowance, the unchanged trace
passed 4 of 4, with a slowest send of 1.2 s.

Of 1,711 s of CPU in a cold release build, `qcf` and `qcf-server` take 156 s each, and the C sources of SQLite, AWS-LC and
zstd 205 s. Crates that Commonware pulls in and that no hot path uses (`similar`, `criterion`, OpenTelemetry, `reqwest`,
`sysinfo`, zstd) take about 170 s. Building them unoptimized would therefore save under 10%, so the release profile has no
overrides.

## Concurrent CI steps
A cold `.ci/run` took 1,071 s on 32 cores. Cargo runs one test binary at a time, and the slow ones mostly wait: the privacy
audit for about 230 s, and the test of a 6 s round trip for 90 s.

| Option | Verdict |
|---|---|
| Fewer pairs in the audit; a shorter round trip | On paper: both weaken the test |
| `cargo nextest` | On paper: it is not the README's command, and runs no documentation test |
| Temporary directories in memory | On paper: the tests would no longer wait for a real fsync |
| **The README's command three times at once, with complementary name filters** | Chosen. 245, 262 and 213 s beside each other on a shared machine, with the packages, the promise check and the alerts (164 s) as a fourth lane |

All builds end before the first test starts, so that their writes delay no cluster's fsync.

## The suite on two cores
At 1e41984, with two test threads and the tests against third-party programs, every test binary passed under `taskset`. The
documentation tests were not part of that run. The end-to-end tests of `qcf` took 810 s, and the lab's 994 s, while the two shared
their cluster slots; the rest took about 6 minutes. One test waited over 700 s for a slot, because the next test of the
thread that released a slot took it before a polling one. Waiting tests now queue on a lock.
