# cores-1: one test of the lab fails on 2 cores (open)

**How it shows.** `hostile::service_continues_while_two_peers_flood_valid_records` failed in both of two runs on 2 cores, of which the second had them to itself. It passes on 32.
All 130 sends were accepted in that run, but no batch finished in time.

**Cause, by computation.** Work is free in the lab, so each of two flooding peers can use its whole budget on five honest servers, which is 2.3 cores in all. The mixing threads have a niceness of 10, and get little beside that.
The larger quota of records in a block probably adds to it. The test was not run on 2 cores before that change.

**Options, not built.** A smaller roster on a small host would change the test's workload. Mixing could get a guaranteed share of a server's CPU time in place of a niceness.
