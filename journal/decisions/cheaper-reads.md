# Designs for cheaper reads that were set aside

A model studied these. Nothing ran on ARM or on the lab's emulated phone, so every wait is computed. The prototypes and microbenchmarks ran on
32 cores at a load of 108 to 174, so only their ratios count. Pairs are p50 / p99.

## The problem

After 8 hours at peak, an emulated reference phone downloads 1.5 / 2.6 MB and waits 3.2 / 5.1 s. We wanted a read that costs several times less.

It cannot exist while the promises hold. Every record of a mailbox may be for this phone, each must appear in its fetch, and its traffic may not
depend on what decrypts. So it must receive the 256 bytes of every note, which are 78% of a record. That bounds the wait at 2.4 / 3.9 s.

## Set aside

| Design | Numbers | Why not |
|---|---|---|
| Headers of 52 bytes, and then 12 notes by packed Shamir PIR | A prototype needs 21 to 23% of the bytes. The second phase adds 0.55 s, so the wait grows to 3.5 / 5.2 s. | An unlisted reporter gets 101 to 2,518 notes in 8 hours, and 49 core-seconds of work fill anyone's 12 slots. A fallback would identify her. The code corrects 7 liars and not 13, and every server sees every fetch. |
| The same on BN254, with two round trips fewer | 1.9 / 2.5 s, and 18% of the bytes | It fails reporters in the same way, and recipients' anonymity would rest on 100 bits. |
| PIR with one server | Hints, keys or queries of 0.1 MB to many MB | The database is 1 to 2 MB and new in each fetch. Cached keys would link fetches. |
| XOR PIR; plain Shamir PIR | 14 random servers are all honest in 0.09% of draws; 12 slots cost 0.9 MB | One is unsafe, and the other saves little. |
| Sketches, erasure codes, or matches among decoys | No gain | All 977 readers get the same bytes, which must hold all their notes. A sender could plant a record and watch for its fetch. |
| BN254 with mcl | A trial decryption is 2.7 times as fast, and the wait 5% shorter | The link is the limit. It needs a second key ceremony, and has 100 bits. |
| BLS12-381 with mcl | 1.10 to 1.17 times as fast | The wait does not change. |
| Our own pairing optimizations | A prototype was 1.17 times as fast | We write no primitive. |
| AVX-512 pairings | 4.1 times as fast on a desk | No library has them. They would speed up the lab's emulated phone and no real one. |
| Servers decompress and validate each point | 3% less CPU, 15% more bytes | Bytes are the limit. |
| QUIC, TCP Fast Open or 0-RTT | 0.1 s each | UDP passes a transparent proxy, a cookie links connections, and an early key lets a seized server open future requests. |
| A record of 313 bytes | 4.6% fewer bytes | It does not justify a new format by itself. |
| No TLS from a relay to a server | 3% of the relay's CPU | AES is only 5.5% of it, and the kernel 47%. |
| PIR over all mailboxes, to hide which one is read | A scan of 3 GB for each fetch, or 1,200 cores on every server | Cost |

## What remains

| Change | Computed gain |
|---|---|
| 1,000 or 2,500 desks in place of 300 | The p99 falls from 4.88 s to 3.76 or 3.21 s. Each desk needs a workstation. |
| A congested relay defers background syncs | The peak falls from 68 to 19 Gbit/s if a person waits for a tenth of the fetches. |
| Cursors that get coarser with age | A relay identifies the previous fetch in 3 to 5% of cases in place of 8 to 96%, for 4.5% more bytes. Slots already cluster cursors, so the gain may be smaller. |
