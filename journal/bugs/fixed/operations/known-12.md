# known-12: A handover could strand the network

Seed 760 of the simulation found it, and the test was changed ([simulation.md](../../../decisions/simulation.md)).

**The stall itself needs over f faults.** A handover that a quorum of the old roster has voted to finalize is finalized again by any quorum of it. So the
network stops only while more than f of the old roster are down, even if the others are a quorum of the new one. They cannot know that they are.

**It did not always resume.** A scripted run showed that. Only servers 0 and 1 saw the handover finalized, and servers 2 and 3 each lacked one of its last
blocks. When the removed server 0 returned, they learned the transition, entered the new epoch because they were stalled, and could then leave `Outdated` only
by a state transfer. No member had that state.

**Fix.** A server that has entered an epoch, and is at most 64 blocks before the end of the previous one, also fetches and commits those blocks
(`replica/epoch_end.rs`). Each is on the disks of a quorum of the old roster.

A first fix delayed entering the epoch by 10 round trips. It failed if the blocks took longer, and could not help a server that had saved the transition
and restarted. There is no cost.

**Test.** `a_handover_that_only_stopped_servers_have_seen_resumes_when_one_returns` in `tests/simulation/handover.rs`.
