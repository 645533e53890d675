# mix-2: a batch never arrived over a slow link

**Found by** a model-run test of the mixes. At 1 Mbit/s a batch of 3.3 MB had not arrived after 158 s and 19 MB.

**Cause.** Up to 96 parts shared the link, so all passed their fixed timeouts together, and the first failure canceled the rest. The answers (mix-10) and the exit's groups (mix-11) had the same cause.

**Fix.** `LinkWindow` sizes each of the three windows by how long transfers take. Running parts end after a failure. Hedges of a group wait in the same queue as first attempts. Calls for a key have a connection of their own.

Timeouts alone are a poor signal: bodies are interleaved, so each overshoot wastes a whole window. A target relative to the least recent latency drifts upwards on a full link. A silent server must not shrink the window, so a transfer that a later one overtakes is ignored, and the end of an outage resets it.

**Cost.** The window of parts starts at 16 and not 96, so an entry's first large transfer to an exit takes about three more round trips. An exit's first release on a slow uplink still wastes one attempt's timeout. If every group takes over 3 s for another reason, the exit keeps only 2 to 4 in flight.

**Test.** The tests of `link_window`, and `mixes::slow_links` on a cluster.
