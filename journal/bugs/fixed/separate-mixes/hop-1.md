# hop-1: with 40 servers, an exit on a slow link was blocked by its own abandoned attempts

**Found by** a model's reading, and repeated on real processes: 40 servers, a default slot of 16,500 records, and mixes on 256 kbit/s, on a host at a load of 120 to 220.

**How it showed.** In 2 of 2 runs the exit became `blocked` about 70 s into its first release, and refused slots. In the run that was followed, it saved no group for 95 s, and was blocked for 25 s.

**Cause.** The first release starts about 130 groups at once. Their attempts timed out, but their bytes stayed in the buffers of 40 connections, and filled the uplink for 110 s. Later attempts waited behind them, and failed at n − f servers.

**Fix.** An attempt that times out closes its connection, and the connections to servers close with a reset, which discards unsent bytes. In 5 of 5 such runs the exit stayed `active`, and saved groups steadily after 15 to 50 s. None was followed to the end of the release.

**Set aside on paper.** A smaller first window would slow every first release on a fast link. A longer wait before `blocked` would take more senders during a real fault.

**Wrong guess.** Four of those runs also reset the connections between mixes, which was blamed for [hop-2](hop-2.md). That occurs without it, and those connections are unchanged.

**Cost.** A timeout also ends the other attempts at that server, which are repeated. The first release on a slow link still wastes those seconds.

**Test.** `timeout_resets_the_connection_although_another_call_uses_it` in `qcf-mix` was seen failing without the close. The run with 40 servers needs traffic shaping, and is no test.
