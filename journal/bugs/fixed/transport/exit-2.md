# exit-2: a relay with a slow link reconnected in a loop, and filled it with padding

**Found by** a model-run test of the fix for [cluster-1](../separate-mixes/cluster-1.md), with 22 servers and 512 kbit/s.

**Cause.** Canceled padding was already in the gateway's socket. Probes waited behind it, the session closed, and the next one asked again.

**Fix.** After a warm-up's timeout, that server's sessions fetch none for 10 minutes.

**Cost.** A session that opens in that time starts cold.

**Test.** The second session of `relay_fetches_no_padding_from_a_mix_and_stops_fetching_it_over_a_slow_link` in `qcf-relay`.
