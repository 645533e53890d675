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
No rule survives a restored disk, so the manual forbids backups.

The test stops the route at each of its disk calls, keeps, drops or tears what was not synced, and restarts. It
fails without the sync of an upload, and without that of the answers.

Slots are plain files on the store's `Directory`, which brings that simulated power loss with it. SQLite was not
tried: it would write a slot's 650 MB of answers twice, and its own calls cannot be cut short by that simulator.

## Late uploads

An envelope is never sealed again, so one that misses its slot is `unknown` for good. With slots of a second, any
stall of the client or of an fsync would do that. A longer lead would slow every local send. Instead the entry counts
the offers that it served, and waits up to 10 s after the slot's end while one is unused. Anyone can so delay any slot
by 10 s, which is nothing beside 10 minutes, and the delay is the same for the whole slot. Seven local sends took 1.1 to 1.8 s.

After a restart the count is lost, and the entry waits the whole 10 s.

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
- Erasing an answer at its collection would lose the receipt with one lost response. Keeping all for 7 days takes
  90 GB for each day at the peak. A collected answer stays one to two hours.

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
