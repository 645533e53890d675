# The profile that tests are built with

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
