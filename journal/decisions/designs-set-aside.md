# Why the first design of slots was dropped, and what else was set aside

Nothing on this page was built, except where a figure is marked as a prototype's. The others are computed, and the reviews were a model's.

## The problem

Someone who sees only a source's encrypted connection, and delays it a few seconds, learned her recipient's mailbox in 23 of 24 sends.
[protocol-2.md](protocol-2.md) answered that with spools in the relays, cover that the servers upload, agreed slot plans, and a price
for each mailbox that follows its debt. A model's second review found three faults, each in a part that the rest depended on:

| Fault | Cause |
|---|---|
| 8 to 16 cores stop all sends | The price depends on the mailbox, so only the exit can check the work. Cheap envelopes fill both entries. |
| The price leaks the recipient | The time that a client's work takes names the mailbox to an entry |
| A flood stays cheap | Prices lag, so a flooder who saves his work gets 628 MB a day into one mailbox for 8 cores. 11 to 44 cores make cover unaffordable. |

The design that was built has one flat price, which the entry checks, and separate mixes that make their own cover. It needs no slot
plans, cover groups, debt or new header. Its cost is that every sender pays 4 s of a core, even on a quiet day.
[passes.md](passes.md) has the servers' side, and [sending.md](sending.md) the client's.

## Set aside

*Advantage* is that of the best test of "did she write to this reporter?". Mixes give 0.14, or 0.20 if one of them lies.

| Design | Why not |
|---|---|
| Prices that follow a mailbox's debt | The second and third fault above |
| Work that only the exit can check | The first fault above |
| Cover that servers upload to the entries | Needs slot plans, rules for opening a batch and standby cover. Liars still reach an advantage of 0.28 to 0.44. |
| Relays as the mix | Either two operators carry every read, or each relay has a fraction of the cover: 0.63 with 24 relays |
| Commit at once, and open or place the record later | Any one server links the two steps |
| Private writes | 200 GB/s on each server |
| A verifiable shuffle by the servers | 14 shuffles in sequence |
| Grants and ticks in the read stream | A prototype's fetch took 3.7 s in place of 1.2. They hid only which mailbox is read, which a download's size hints at anyway. |
| Spreading or isolating hot addresses; a page cache in the relay; reading the newest records first | Each narrows the set of phones or of recipients |
| A SIMD pairing | A prototype was 4.1 times as fast with AVX-512. But it is a second implementation of a primitive, and a phone is bound by its link. |
