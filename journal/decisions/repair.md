# Repairing damage

## Problem

In 0.1 any bad checksum ended the process, and the next start discarded the whole store. With 4 servers
and one flipped bit in a different record on each, one fetch took all four down, and it ended `stale`
and empty after 24 s. Every record still had three good copies. Nothing read old records but
clients, so damage could also pile up unseen. The same steps now give a `fresh` fetch in 0.6 s, with all
servers active (one run of each, on real processes).

The goal was that one flipped bit on every server, in any file, heals by itself. "On every server" is
what shaped the design: whatever a server needs from a peer, that peer may have lost too.

## Records and nodes

| Option | Verdict |
|---|---|
| Ask for the page with its Merkle proof, as a state transfer does | The first plan, dropped on paper. A proof of record 0 hashes records 1 to 31, so when each server has lost another record of one extent, none can prove anything in it. Every proof also hashes the log's last partial extent. |
| Parity or an erasure code in the period file | No peer needed, but a new format with a migration of 40 GB, and parity that each append rewrites |
| Correct one bit from the record's CRC | Does nothing for a bad sector |
| **Peers send the raw frames of the path to the root** | Chosen. The server fills its own bad frames from each copy, then by a vote on each byte, and accepts only the agreed root. The vote also heals one record that is damaged differently everywhere. |

Trying every combination of frames from different peers is exponential under liars. One copy at a time
plus one vote is n + 1 candidates. It fails only if no single peer has all the missing frames and honest
copies are outvoted in some byte. Nobody is blamed for a bad copy, since a liar and a damaged peer look the same.

An append that completes an extent reads it, so damage used to stop the commit path. The append now erases
the nodes that it cannot compute, and the repair writes them. One case stays open: two sibling extents that are
both damaged on every server when they complete each need the other's erased root, if their records have more than one flipped bit ([core-8](../bugs/fixed/server/core-8.md) fixed the rest).

On Linux a partial write of a block first reads it, so a repair of one frame in a bad sector would fail with
`EIO` for ever. The store overwrites the whole block first. This is tested against a model of that behaviour,
and not against a real bad sector.

## Damage at a start

A start reads the right edge of each log and its unexpired records, and in a small network that is
everything. After a power loss everywhere, no server has a state from which to answer.

| Option | Verdict |
|---|---|
| Keep frontiers and the index of recent records in the snapshot | Megabytes every 10 s, and 0.1's snapshots lack them |
| A repair loop before the replica starts | A second copy of admission and of the responder |
| **Start at the genesis, and restore the stored state as a transfer** | Chosen. Copies are served without a state, and repairs use the heads of the stored summary. The known height is the snapshot's, so the fence stands and nothing older is served. |

With all 4 servers restarted on damage, they voted 2.5 s after the start, of which 1.4 s was the repair: its first
queries leave before any peer is connected, and wait for their timeouts. I left that, as it is rare and bounded.

## Files that no peer has

- **The snapshot** names this server's own extents. It is now written twice, for one more fsync off the
  voting path. Two frames in one file would have saved that fsync, but changed the format and shared one inode.
- **Owner tables** have one checksum for the whole file. A record's CRC is seeded with its mailbox and position, so
  an extent identifies its owner. Probing every extent would read the whole file. A wrong entry gives some mailbox
  more extents than its length allows, so only that mailbox's are probed: 66 to 91 ms at 1.8 million records and
  490 ms at 9 million. An intact start does none of this.
- **The block log** holds the only copy of the last 10 s of saved records. Skipping a damaged entry and fetching
  it is not enough, because one large block can take the flipped bit on every server. Writing entries twice
  doubles the bytes before each vote. So one bit is corrected from the CRC, in time linear in the entry. On worse
  damage that guesses wrong with a probability of 0.5% for the largest block, and the search for the next entry
  can match bytes that a user chose. Hence certificates from a damaged log are verified again, and the search
  hashes at most 1 GiB.

## The scrub

Reading through the page cache would verify memory and not the disk. Dropping the pages first
would evict a small log every few minutes, just before a storm needs it. `O_DIRECT` does neither. Unpaced it read 290 to
610 MB/s here, so the limit of 4 MiB/s is about 1% of that. It checks checksums only: content that was wrong before its
checksum was computed also gave wrong nodes, and a hash would agree with them.

The saved position includes the damaged extents. Without them, a restart between finding and repairing
would lose the finding for a whole pass.

## The block log's bound

Only a vote's sync sealed a segment, so a server without keys never pruned, and an idle network kept deleted records
in its unfilled segment. Sealing at 4 MiB in the append would have fixed only the first. Now each snapshot seals,
which also takes the creation of segments off the voting path. Leaders choose the agreed time that triggers
snapshots, so 32 MiB of log triggers one too.

A vote's sync has its own thread. A limit on reads in the shared pool would also work, until the next user of that pool
forgets it.

## Cost

`examples/benchmark.rs` with 2,048 mailboxes and 1.8 million records, release builds, 0.1 and the new store alternately, at a
load average of about 50 on 32 cores. No difference exceeds the noise.

| | 0.1 | With repair |
|---|---|---|
| Appends a second | 205,000, 213,000, 201,000 | 201,000, 217,000, 215,000 |
| Snapshot p50, ms | 113, 101, 114 | 121, 101, 101 |
| Cold open, ms | 5.1, 3.2, 8.0 | 5.2, 3.3, 2.9 |
| Warm page and proof p50, µs | 62, 59, 57 | 67, 56, 59 |

## The same damage everywhere

Peers cannot repair a bit that is flipped on all of them, so an extent's frames now get the block log's correction by
CRC. The Merkle root still decides, so a wrong correction is never written.

A period file that is deleted under a running server stays readable through its descriptor, so the scrub saw nothing.
Exiting and copying from the peers would have been simplest, and would lose every copy if one script had deleted the
file everywhere. Linux cannot link a deleted file again. So the scrub copies it, while writes go to both files.
