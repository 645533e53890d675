# How records reach the voters

Most records now travel in an exit's groups, and blocks take a fixed quota from each server; see [passes.md](passes.md).

**Problem.** The goal is 10,000 sends a second on 2-core servers. A leader that sends whole blocks to 39 peers sends 39 times the record rate in bursts: at 10,000 a second, 20 MB for each block, within about 100 ms.

All runs had 40 servers on separate 2-core machines, 100 ms apart, whose traffic passed through a user-space tunnel on the same cores. The load was the storm's preload, with 8,192 records in flight. One run each.

| Option | Result |
|---|---|
| Records go to the next three leaders, who send whole blocks (`whole_blocks`; the baseline, 6ffc669) | Collapsed. After 16 minutes, 152,124 of 1.8 million records were saved, about 160 a second. One server had sent 4.9 GB, asked for 1,245 blocks and grown to 2.2 GB. |
| The server that takes a record sends it to everyone; proposals name records by 16 bytes (`gossip`, commit 9dabc90) | About 18,000 records a second, 0.5 core and 250 MB for each server, and no block fetched during the sample. The preload took 153 s. |
| Erasure-coded blocks | Not built. It adds a hop to every block and doubles or triples the bytes, where gossip sends each record once to each server before its block exists. |

With two more cores on each machine for the tunnel, `baseline` sustained 1,839 sends a second in `ramp`, and failed 15% of that run's sends. In `peak` it was as fast as gossip, at 454 / 512 ms. One run each.

Commit 9dabc90 also switched certificates to lazy routing; at these rates they are under 1% of the bytes.

**Choice.** Gossip. It costs more small messages at low rates, so `whole_blocks` stays as a setting. It also gives every later leader each record, so censorship costs one view.

## The collapse was more than bandwidth

A block too large for the timeout left the same backlog for the next leader. Voters that saw the leader's vote before its block asked for the whole block again, which doubled the leader's load. Gossip hides this up to a higher rate but does not cure it, so commit e01cbdf added four things:

- A leader proposes at most 1.25 times the largest recent block plus 512 records, halved for each late view.
- After more than 2f + 4 failed views in a row, servers double their timeouts.
- A voter asks only for the records that it lacks.
- Answers that wait for a slow peer are bounded in bytes.

Their gains were not measured one by one, and `whole_blocks` was not rerun with them.

**Wrong guess.** We expected whole blocks to be slower, not to stop. Nothing on one machine had shown it.
