# ops-2: A new server with a stalled data disk declared itself ready

Found by a model-run test of the fix of [server-2](server-2.md), which blocked every sync below the data directory. The handover applied, and with one more server stopped no block followed.

**Cause.** Only the sync before a vote had a stall timer, and a pending member casts no vote.

**Fix.** A server that does not vote syncs its block log, under that timer, with each readiness statement.

**Cost.** One sync every 5 round trips on such a server, while a handover is pending. A statement from the first 5 s of a stall stays valid for its 60 s, as does one from before.

**Test.** `a_new_server_syncs_its_data_disk_while_it_is_ready` in the simulation checks the syncs. The simulation cannot block one, so the stall itself was run only on real processes.
