# slot-3: on a slow link, silent servers stopped an exit's release

**Found by** a model-run test of the fix for [route-1](route-1.md).

**How it showed.** With 7 of 22 servers paused and 1 Mbit/s, the exit saved about 4,000 records and then none. After the fix it saved a release of 16,526 in 130 s.

**Cause.** A server whose penalty had ended ranked with the default latency, and on a slow link every working server has a higher one. So every attempt was a probe of a silent server, and their timeouts kept the window at two attempts.

**Fix.** One probe runs at a time. It neither takes room in the window nor shrinks it.

**Set aside.** Ranking failed servers behind all others would leave a recovered server unused until the others are full.

**Cost.** A slow link carries one more attempt. Servers that have recovered return one after another, unless the others are full. A liar that answers only its probes still holds an attempt for one timeout after each.

**Test.** `failed_servers_get_one_probe_at_a_time_beside_slow_ones` in `qcf-mix`.
