# cluster-1: relays filled a mix's slow link with padding

**Found by** a model-run test of a whole network whose exit had 256 kbit/s.

**How it showed.** Each relay reconnected every 35 s, and the exit uploaded 5.6 to 8.3 MB for a slot of 1.4 MB. After the fix it uploaded 3.1 MB, no relay reconnected, and the receipt took 114 s in place of 172 to 255.

**Cause.** A relay fetched 256 KiB on each new connection. Its probe waited behind that, so the session's other connection reached its idle timeout, and the new session fetched the padding again.

**Fix.** A mix serves no read, so a relay fetches no padding from it. From a server it stops once one connection's padding has taken 3 s.

**Cost.** A connection to a server over such a link may still be in slow start at its first read.

**Test.** `relay_fetches_no_padding_from_a_mix_and_stops_fetching_it_over_a_slow_link` in `qcf-relay`.
