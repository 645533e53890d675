# Replacing 13 of 40 servers under sends

## Problem
A replacement may pause sends for 5 s at most, and a crash at any step must leave a working roster.

## Design
The reshare runs in its own process, outside consensus, while the old roster serves. Only its result
enters the log, in one block, and that result carries every new member's endorsement, each given after
the member synced its keys. So the log never names a roster whose keys are not on disk, and old keys are
erased only after the new epoch is on disk. Running the reshare inside the server was not built: a new
member has no running server yet, and a stuck ceremony would then share a process with votes.

Endorsements alone turned out not to be enough, and new servers now run before the handover:
see `handover-readiness.md`. The measurements below are of release 0.1, with empty logs and no other fault.

## What failed
- **At 40 servers the change never committed**, in 2 of 2 runs, although it did at 4 and 7. I had counted
  its verification (40 proofs of possession, 80 Ed25519 signatures) as a one-time cost. It ran on the
  replica's thread on receipt, again in the leader's execution and again in every voter's, for each view
  that proposed it, on an oversubscribed machine. I did not profile it; after `Network` began to remember
  the last verified change, it committed in 7 of 7 runs. That memo was keyed by the whole encoding, so anyone
  could defeat it by varying the set of approvals. It is now keyed by the roster, and covers the pairings only.
- **A server with a damaged share could not be repaired.** First it refused to start. Once it started as a
  follower, the engine panicked ("replaying notarize from another signer") on its own earlier votes. The
  first version of the test deleted the keys right after start-up and passed, probably because no vote had
  been journaled yet. A follower now has its own journal partition.

## Measured
`qcf cluster replace` of indexes 0 to 12, 40 servers on loopback, dev profile, 8 clients running `qcf send`
in a closed loop. The 32 cores were shared with builds. The gap is the longest time between two receipts
from the start of the command until 4 s after its end. No send failed. After each run, 13 of the original
servers were killed, and a send, a registration and a fetch of every request succeeded.

| The 13 servers were | Load average | Command | New epoch at | Longest gap | Slowest send |
|---|---|---|---|---|---|
| alive | 114 | 4.8 s | 2.3 s | 0.35 s | 0.92 s |
| alive | 168 | 6.1 s | 2.8 s | 0.55 s | 1.67 s |
| alive | 84 | 12.5 s | 6.7 s | 0.85 s | 1.99 s |
| dead | 148 | 6.2 s | 3.7 s | 0.52 s | 1.29 s |
| dead | 188 | 22.9 s | 15.6 s | 1.57 s | 3.70 s |
| dead | 189 | 33.7 s | 15.0 s | 4.96 s | 8.15 s |

The 4.96 s gap began 7 s into the command, 8 s before the handover; the gap at that handover was 2.85 s.
With everything pinned to 2 of the shared cores and 2 clients, the command took 83 s, no send failed, and
the longest gaps were 3.5 s between blocks and 7.3 s between receipts.

## The operator's guide on separate machines

This run predates the mixes. The operator's guide was followed on 40 server machines, under 10 sends a second through the `qcf` command: found the network, delete 13 servers with their keys, replace them on other machines, partition the servers 19 to 20 for 6 s, cut the power of the 26 remaining original servers, and stop 13 of the originals. All 2,552 sends were saved, every receipt verified, and each note arrived once at its position.

| Event | Effect on receipts |
|---|---|
| Handover to the new roster | No gap above 0.9 s |
| Partition | Resumed 4.8 s after it healed |
| Power loss | Resumed 3 s after the servers started |
