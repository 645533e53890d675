# peer-2: Healthy new servers were never ready while continuing ones were down

Found by a model-run test of the fix of [ops-1](ops-1.md), which caused it. With 2 of 7 servers replaced and 2 stopped, the handover timed out.

**Cause.** Readiness took clock samples of 2f servers of the current roster. Departing servers never admit a new one, so it had only 3.

**Fix.** It takes f + 1 peers whose clocks agree, or as many continuing servers as the new roster's quorum needs, if that is fewer.

**Cost.** In that last case, lying peers can confirm a wrong clock.

**Test.** `new_servers_are_ready_with_the_fewest_continuing_servers_that_the_handover_needs` in the simulation.
