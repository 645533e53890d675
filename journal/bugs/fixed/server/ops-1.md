# ops-1: A restarted new server with a wrong clock declared itself ready

Found by a model-run test of the fix of [server-2](server-2.md). After about 14 restarts the handover applied, and the network made 4 to 7 blocks in 10 s in place of 44.

**Cause.** A clock counted as right until f + 1 samples showed otherwise, and a server that has just started has none. One `Ready` statement suffices.

**Fix.** A server is ready only while the clocks of f + 1 peers agree with its own. Requiring samples of 2f was wrong: [peer-2](peer-2.md).

**Cost.** A member is not ready until those peers have answered it within 3 s.

**Test.** `a_new_server_with_a_wrong_clock_is_not_ready_after_a_restart` in the simulation.
