# transfer-1: a wiped server that had missed a change waited for every dead peer

**How it showed.** Two wiped servers of 22 took 49 s to become active at a round trip of 400 ms, with 5 peers dead.

**Cause.** A transfer verifies summaries against the network that it started with. These began in the key directory's epoch, and so rejected every live peer's summary. The search went on to the dead peers, four at a time and for 30 round trips each, although the server had learned the epoch meanwhile.

**Fix.** A new epoch ends the search, and the next tick starts one that knows it. A transfer that already copies logs continues, since its state stays valid.

With only that, the run without a missed change took 12.6 s, which is one summary timeout. By reading, its queries went to peers that had no connection yet. So the search also restarts when the number of connected peers rises above f. No simulation test covers that part. With both, the servers were active after 1.3 s, and after 0.9 s without a missed change; one run each.

**Not chosen.** Asking only recently heard peers: a faulty peer can be heard and withhold its summary, and a new server has heard few. Giving the running search the new network: it would have to ask the live peers again and drop its queries to dead ones, which is a restart.

**Cost.** Up to four more summary queries for each tick in which one of these happens during a search.

**Test.** `a_wiped_server_that_missed_a_change_waits_for_no_dead_peer` in the simulation was seen to fail without the fix.
