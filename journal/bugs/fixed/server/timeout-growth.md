# timeout-growth: Withheld finalize votes made the timeouts grow on a fast network

Found by a model-run simulation: the test of [liar-1](liar-1.md) failed after an unrelated change had moved its random draws.

**How it showed.** One server was down, and a liar withheld his finalize votes for 70 views. When the quorum was back, the first block took over 15 s on 5 of 12 seeds.

**Cause.** Every view without a finalization counted as a sign of a slow network, also one that was notarized at once. The timeouts grew to 16 times their setting, so
each view that a bare quorum then lost cost 9 s.

**Fix.** A view does not count if it was notarized before this server voted to nullify it. All 12 seeds resume within 4 s.

Letting such a view reset the count was set aside. On a network whose delay is near the timeout, each server sees some timely views, a quorum never does at once, and no
timeout would grow.

**Cost.** None.

**Test.** `views_that_are_notarized_in_time_and_never_finalized_lengthen_no_timeout` in `engine_supervisor.rs`. The test of liar-1 is unchanged.
