# The lab while the servers mix

## The problem

The lab sent through four separate mixes, preloaded with their keys, and its checker excused what a stopped mix explained. None of that applies once the
servers mix, and nothing on real processes showed that an accepted send survives.

## Decisions

| Question | Taken | Not taken |
|---|---|---|
| Receipts | One download of a batch's manifest, which every sender of the shard then searches | `resolve_submission` for each send. A default batch at the peak has 82,000 entries of 10 bytes, so its 65,000 senders would download 54 GB (computed). |
| The preload | Records with work, straight to the servers, as notices go | Envelopes. They cost 53 ms of CPU each over 40 servers, and add cover that the trace does not state. |
| Hitting a stage | A hook with which no leader proposes that stage's transactions for a while | Polling `/status` and then killing. A step of a DKG lasts one block, so that would mostly miss. |
| A DKG within a trace | The first one, held from the founding | A shorter lifetime of keys, which is agreed state |
| Lies of mixing in a storm | A second layer of hooks, so a server has one of them beside its other mode | Taking turns with the ten other modes, which would have halved the lies to phones |
| When a send is `unknown` | When no batch has finished for a timeout | A fixed time after its slot. See below. |

## What the runs showed

All ran in a debug build on a host with 32 cores and a load of 60 to 300, so their times prove little.

- **Decryption took one batch at a time,** in 1.05 to 1.3 s at a round trip of 100 ms, on 4 and on 7 servers. With slots of 1 s the queue grew without a
  bound, to 140 s after 290 s of `stages`. P10 held, but the fixed timeout reported 565 and 992 violations of P5 for what was only a queue. The timeout now
  follows progress, `stages` has slots of 4 s, and the servers have since begun to combine the next batches ahead.
- With those slots, `stages --servers 7 --scale 0.02 --seed 2` saved all of its 2,880 sends through 27 faults, with no violation.
- 500 sends a second on 7 servers, at a load of over 150, overloaded the host: 2,981 of 14,935 sends got no terms in time. Every one of the 11,910 accepted
  sends got its receipt in the end. The generator used 1.4 cores.

## What the checker cannot see

A record that is in no manifest is a notice or a server's cover for notices, whose number no server reveals. So P10 counts the records of each batch exactly,
and says nothing of those.
