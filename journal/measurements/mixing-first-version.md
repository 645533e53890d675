# Mixing by the servers: the first version

**Commit d9b8b9fd** is the first in which a request goes from `qcf send` to a decrypted inbox through the servers' own shuffles. Later speed work is measured against it.

Each figure is one run of a release build, with 40 server processes on one 32-core machine that other work was using too. So the times prove no goal.

## Short slots

`qcf cluster up --servers 40 --server-mixing`, with slots of 1 s and so 14 rows of cover, at a load of about 20:

| Step | Time |
|---|---|
| The cluster is up and has its first key | 2.9 s |
| `qcf send --no-wait`, to the acceptance | 0.7 s |
| `qcf send`, to the saved receipt | 6.4 s |
| The same after 13 servers were killed | 6.7 s |

The recipient's fetch decrypted all three requests.

## A batch with the default cover

`--users 10000000 --slot-s 300` gives 16,386 rows of cover, as many as the default slot has for 2 million users, after a quarter of the wait. One request was in it. The load was 105 to 215, much of it the batch's own threads.

| Stage | Time | CPU time of the mixing threads, all servers | For each row |
|---|---|---|---|
| 14 hops | 105 s, and 6.5 to 8.9 s each | 855 s | 52 ms |
| Decryption, 17 slices | 15 s | 210 s | 13 ms |
| Total | 120 s | 1,065 s | **65 ms** |

The goal is 25 ms, and the primitives alone add up to 51 at a lower load ([mixing-proofs.md](../decisions/mixing-proofs.md)). The CPU time of each hop was about that of one author and 13 attesters, so no turn was repeated. The largest server peaked at 389 MB.

## What to try first

None of these is measured in a server yet.

| Change | Expected gain for each row |
|---|---|
| Keep a verified output decoded for the next hop. Each attester now decodes it twice. | 8 ms |
| The AVX-512 backend of curve25519-dalek | 22 to 28% |
| Decode a slice once for its shares and its attestation | 0.7 ms |
| Draw the shuffle's secret before the turn comes | No CPU time, but two fifths of the author's latency |
