# replay-1: a seed did not always replay exactly

**How it showed.** Two runs of seed 10 with Byzantine servers had different blocks or votes, and 33 later runs were equal. A test of
`simulation/stall.rs` with a fixed seed failed in 1 of 24 runs, at its last sample of `loop_lag_ms`.

**Cause.** `tokio::sync::watch` puts each waiting receiver on one of eight lists, chosen by a thread-local generator that has no seed, and wakes
the lists in turn. So the tasks that waited for one tip, or for the end of a simulated pause, woke in a random order. It takes two waiters, which
is why scenarios with mixing varied most.

**Fix.** `replica/watch.rs` keeps tokio's value and wakes through one `Notify`, whose order is fixed. The simulated machine uses a `Notify` too.

**Cost.** The waiters of a tip share one lock instead of eight. That was not measured.

**Options that failed.** Seeding tokio's generator needs `tokio_unstable` in every build. Sorting the wakeups in the simulation misses those
inside one task's `FuturesUnordered`.

**What remains.** Runs with real clients still do not replay. A store's snapshot lists its lengths in the order of a hash map, which can matter
to a bit that is flipped in that file; no test has shown that.

**Test.** `a_seed_replays_the_same_run_with_mixing_and_pauses`. `a_seed_replays_the_same_run_with_byzantine_servers` is no longer ignored.
