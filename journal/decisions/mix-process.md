# The mix process

A mix must lose no envelope that it acknowledged, never make a second batch or release, and answer a slot
of 300,000 envelopes within 90 s. On a local cluster the same code runs a slot every second.

## No second release

Two releases of one slot with different cover show the real records as those in both.

| Option | Verdict |
|---|---|
| A durable "done" marker for each slot until its expiry | Works, but takes 3,600 files on a local cluster |
| Derive the cover from the slot's key, so that a repeat is identical | Worse: a lying entry sends a second batch without one envelope, and the difference of the releases is that record |
| **A batch needs the slot's key; the release's file supersedes the key; no key is made after the slot's end** | Chosen. It needs no state after the slot. |

The last rule makes the entry fetch the exit's key before the end of every slot, also of one without senders.
No local rule survives a restored disk; [bug-known-8.md](../bugs/fixed/separate-mixes/known-8.md) adds what does.

The test stops the route at each of its disk calls, keeps, drops or tears what was not synced, and restarts. It
fails without the sync of an upload, and without that of the answers.

Slots are plain files on the store's `Directory`, which brings that simulated power loss with it. SQLite was not
tried: it would write a slot's 650 MB of answers twice, and its own calls cannot be cut short by that simulator.

## Power loss on virtual machines

Three mixes of a 0.2.0 development build ran on a VM each, with 4 servers and slots of 4 s. During 60 s of `qcf send --no-wait` from 32 senders, all three
lost power together 7 times, which drops unsynced writes, and restarted after about 1 s. Each time the entries held 162 to 414 envelopes in total.
All 1,801 sends were accepted and then `saved` at distinct positions; none was refused or stayed `unknown`. Every power loss found only offers, envelopes and
exit keys for the open slots, so recovery from a written batch or release was not exercised. A full disk and a control without fsync were not run.

## Late uploads

An envelope is never sealed again, so one that misses its slot is `unknown` for good. With slots of a second, any
stall of the client or of an fsync would do that. A longer lead would slow every local send. Instead the entry counts
the offers that it served, and waits up to 10 s after the slot's end while one is unused. Anyone can so delay any slot
by 10 s, which is nothing beside 10 minutes, and the delay is the same for the whole slot. Seven local sends took 1.1 to 1.8 s.

That rule is gone. One full-size `outage-storm` had 18 sends of one slot end `unknown` without an acknowledgement. Its history was not available, so these are runs of the old code:

| Guess | Test | Result |
|---|---|---|
| An offer is served between the check for unused offers and the close | The entry's sync of a new slot stalls for 3.2 s; 2 runs of 1,479 sends | None unknown, although the code had that race |
| The offer and the upload together outlast the 10 s | The same at five times the rate, on a host with a load of over 100 | 656 unknown in 4 slots, none acknowledged, each 5 to 20 s after its start |
| A slow sender chases closed slots | Relay delay of 500 ms | 75 of 1,479 refused; none with reservations |

| Option | Verdict |
|---|---|
| Close at the end, with a longer lead | A lead of 10 s triples a local send, and a shorter one loses the sends of any stall |
| A second batch for late envelopes | One late envelope would double a slot's cover |
| Seal again once both mixes deny having the envelope | Two liars, or a lone mix, could have a note delivered twice |
| Work before the offer | A dead entry wastes it |
| **Reserve with the work, before the record leaves** | Chosen: one more call. A late, full or dead slot costs a retry. The 10 s lie before the end of a slot of 20 s or more. |

An upload that by itself takes over 10 s still ends `unknown`. Reservations are not stored, so a restarted entry waits until the deadline.
A short slot has since got the second batch after all: see [bug-known-9.md](../bugs/fixed/separate-mixes/known-9.md).

## The first receipt after an outage

A tenth of `outage-storm` with a hundredth of its phones, on 10 servers and a busy host, one run each. The new build also has a faster release and other changes to the servers, so only the second column is this change's own.

| From the restart | First block | First to last mix with a checkpoint | First upload | Its slot's end | First receipt |
|---|---|---|---|---|---|
| Before | 1.33 s | 1.36 s | 1.78 s | 3.25 s | 3.98 s |
| Overlapping requests, and offers that wait for them | 0.70 s | 0.03 s | 0.98 s | 2.46 s | 3.04 s |

What remains after the first block is the sender's lead of 0.9 s, up to 1 s for the slot's end, and 0.6 s for the release.

## A wrong guess: passing over a slot is cheap

The first client took the next slot after any failed offer. On a host with four to six times more runnable threads
than cores, 8,162 of 163,573 senders did so, and would have waited 10 to 30 minutes longer. The entry had refused
1,309 offers; the rest were presumably timeouts. Offers also shared their threads with the uploads' syncs. Now the
client asks again for up to 7 s, and an open slot's offer uses other threads. That run was not repeated, so the gain
of each change is not measured.

## The answers

- The entry pulls them. The exit then only responds, and one request, `Answers`, also acknowledges the batch.
- Each part is signed alone. A Merkle root would need a pass over 650 MB before the first part could leave.
- An answer has 2,048 bytes, because it omits the record and the log, which the sender has. It cannot hold epoch
  transitions, each of which has a whole roster. The entry names the latest epoch of the whole slot instead, and the
  client gets those from her relay before she opens anything.
- The entry does not open its cover's answers. They would show a lying exit at once, but any reaction would tell that
  exit which of the records that it dropped were cover. The probe of `qcf status` is an ordinary sender for this reason.
  That was later changed: the entry opens them and tells only its operator ([known-7](../bugs/fixed/separate-mixes/known-7.md)).
- Erasing an answer at its collection would lose the receipt with one lost response. Keeping all for 7 days takes
  90 GB for each day at the peak. A collected answer stayed one to two hours, until that lost receipts too ([mix-3](../bugs/fixed/separate-mixes/mix-3.md)).

## A slot of 300,000

The entry's file was filled directly, on a local cluster of 4 servers and 2 mixes without added delay. It was a
development build, on 32 cores that other work kept at a load of 50 to 100. Seconds count from the close of the slot.

| Run | Batch written | Release written | All receipts at the exit | Answers at the entry | CPU of the entry; exit |
|---|---|---|---|---|---|
| Not pinned | 1.9 | 8.3 | 43.9 | 52.8 | 18 s; 71 s |
| Each mix on 2 cores | 1.8 | 18.6 | 32.2 | 38.6 | 14 s; 49 s |
| The same | 1.8 | 19.5 | 31.9 | 36.0 | 10 s; 52 s |

The entry peaked at 410 MB and the exit at 500 MB. Opening the envelopes is one X25519 exchange and one HPKE key
schedule each, and is half of the time on 2 cores. These runs had no senders who collect, and so missed the real limit: their requests,
from 54 s after the slot's end, compete with the entry's copy of the answers ([sending.md](sending.md)).

## The lab

A backlog of 1.8 million envelopes would cost an entry about 20 minutes of a core for their work alone. The lab
signs groups with the mixes' keys instead. It saved 18,000 records in 1.5 s.

`submit` and the write gaps now count from the slot's end. They include the mixes' steps, so a healthy cluster shows
about 0.7 s, and figures from before the mixes do not compare.

## From a slot's end to its receipts

The runs of this section used `qcf-lab replay --backbone` on 16 cores of a machine that other work kept at a load of 40 to 160. Each is a single run.

### A full slot

On separate machines the median receipt took 124 s. Here 337,000 senders had 4 servers, and each mix 4 cores. The entry was down from 2 to 5 s,
and the exit from 24 to 27 s. Floors are computed for 1 Gbit/s, and this link has no such limit.

| Stage | Floor | Reached at |
|---|---|---|
| Batch read again after the restart | The outage | 5.8 s |
| Batch at the exit: 131 MB | 1.1 s | 8.3 s |
| Release written: 22 µs for each envelope | 1.9 s | 12.5 s |
| All receipts: 34,000 records a second | 10.4 s, and the outage | 31.8 s |
| Answers at the entry: 708 MB | 5.7 s | 35.8 s |
| Collected: 3.1 kB each | 8.5 s | By the [schedule](sending.md#collecting-a-full-slot) |

That run was stopped before its report. In a second, the answers were at the entry after 35.2 s, and all 284,489 senders of the slot had their receipts
after 79.2 s, with a median of 60.7 s. Another 61,711 got no fresh checkpoint while the slot was filled at 3,300 sends a second, on a host with a load over 100.

| Change | Gain by itself |
|---|---|
| No wait for unused offers | 10 s |
| Envelopes use AWS-LC's X25519, and the recipient's public key is computed once | 56 to 22 µs for each, or 3 s on 4 cores |
| 96 parts in flight on 8 connections, in place of 16 and 32 on 4 | The window's bound falls from 4.2 to 1.6 s for the batch, and from 11.3 to 3.8 s for the answers (computed) |
| A restarted entry asks for the answers before it repeats the batch | One transfer of the batch |
| Answers are served while they are synced | 1.7 GB of synced writes leave the path, and 8 of a short slot's 17 syncs (counted) |
| 140 groups in flight, not 96 | 16 to 11 s at 0.55 s for a group (computed) |
| The last two slots' tickets stay in memory | One read for a collection in place of about 19 (counted) |

| Not built | Why |
|---|---|
| A smaller answer | Only the checkpoint is common, about 400 of 1,500 bytes. A size that follows the slot's longest proof would depend on recipients. |
| Answers that leave during the release | Their order shows the entry each envelope's group. |
| Opening parts as they arrive; cover made in advance | 2 s and 0.6 s at most, and the answers are in place before the first request |
| Keeping an exit's progress across a restart | A second file to sync. The restarted exit had all receipts after 4.8 s. |

### Slots of a second

Milliseconds after the slot's end by the mix's clock, which is about 0.2 s late. Medians at 500 sends a second, with 7 servers.

| | Batch written | Release written | All receipts | Answers at the entry | `submit` p50 / p99 |
|---|---|---|---|---|---|
| Before | 245 | 321 | 804 | 994 | 1,414 / 2,133 |
| The exit holds a whole window of requests; no wait for the answers' syncs | 340 | 409 | 911 | 979 | 1,316 / 2,382 |
| Reservations end half a slot early | 9 | 68 | 524 | 583 | 917 / 1,391 |

The wrong guess was that syncs and polls were the cost. The largest part was the wait for the slowest of 500 uploads. What remains is the
clock's lag, half a round trip to the exit and half back, 4.5 for the servers, and the way to the sender.

### Choosing servers

The exit took the least loaded server, and penalized only one that had been silent. A dead or refusing server fails at once, so it was always
the least loaded. In `hostile`, stalls raised the mean latency until a group waited 2 s for each silent server in turn. Hence the penalty for
any failure, the median, and attempts that triple. Sending every group to two servers was not built: it doubles the gossip, and with 13
liars one of four groups would still meet two in a third of the slots.

`hostile` with 10 servers at a fifth of the load then had a `submit` of 1.63 / 3.39 s. From the release to its last receipt took 0.8 s at the median, against 0.46 s without faults.

### Sends a second

At 5,000 sends a second a third got no offer. We took it for a queue on one async mutex, where each waiter needs a wake-up of its own, and
replaced that, the lanes' semaphores and the 128 threads that waited for a sync. Failed offers fell from 15,162 to 5 and a mix's memory from
800 to 290 MB, but reservations came in the same run, and the waits grew: the machine had only 9.5 cores to give. So the gain of each is not known.
That run also showed that an abandoned reservation holds a short slot for 10 s. Senders now repeat one that got no response.

With one core for each mix, `ramp --scale 0.4` and a limit of 3 s sustained 1,600 sends a second, at a p99 of 1.6 s. After 4,800 a second it recovered in 7 s, with
1,318 sends refused and none `unknown`. The 16 cores were saturated by then, half of them by the lab's senders, and senders that still tried later slots prolonged the load.

A send costs its entry an estimated 0.65 ms, of which 0.32 ms is the Argon2 that it must verify. The crate `argon2-rust` takes 42 µs for an evaluation
with AVX-512, against 79 µs. It was not adopted: it is new, servers must agree on its results, and a real network's pass limit is 1,000 a second.
A flooder can use it, so his price is about half of an honest sender's.
