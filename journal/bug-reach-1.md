# reach-1: relays take a route that grows by just under 200 ms for overload (open)

**Found by** a model-run test of the fix for [chain-2](bug-chain-2.md).

**How it shows.** With 198 ms more between all relays and the servers, at 100 sends and 100 fetches a second, three runs refused 82 to 189 of about 6,800 sends. The slowest fetch took 42 to 69 s.
Steps of 190 and 260 ms refused none, and so did two runs with that round trip from the start. The host's load was 40 to 228. No run lasted over 60 s; by the code it ends when the baseline expires, after 5 to 10 minutes.

**Cause.** Jitter puts some probes over the target, so the limit settles under the demand and above its floor. Only the floor resets the baseline.

**Left to try.** Treat a steady delay above a fraction of the target as a possible longer route, or drain once after some seconds of limiting. Neither was built: each needs the overload benchmark on a quiet host.

**Test.** `route_that_grows_by_just_under_the_target_causes_no_lasting_refusals` in `qcf-relay` is expected to fail.
