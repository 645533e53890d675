# What the uploads of a storm cost

## The problem

The lab's storms made no uploads, although every sync makes one. At full size that hid 5,000 more connections, terms and uploads a second, or 185 for each of 27 servers.

## The lab

| Option for a reference phone | Verdict |
|---|---|
| Run `qcf sync`, and time its exit | It exits after 7 s whatever the read does, and relays defer it in a storm. The main number would measure nothing |
| Run `qcf fetch`, and simulate its upload on the host's link | The second handshake and the terms would not compete with the download |
| **Run `qcf fetch`, and upload from a thread in its network namespace** | Built. The thread shares the link, but not the phone's cores |

A simulated phone calls `upload_padding`, which shares the steps and the times of `Client::sync` and has no profile.

Six storms of 18 s ran with 4 servers and 740 phones a second on 16 cores, before the changes below. Of about 13,200 uploads in each, 82% to 86% were settled, and 5 to 33 failed. The load generator used 18% to 20% of its cores,
against 14% to 16% with `--no-uploads`. Its start delay was seconds in both, so no latency of these runs counts. The likely cause is 148 reference phones on the same cores.

**The gains below are counted from the code, and were not timed.** The one comparison ran the same binary twice, because both builds shared a target directory.

## The server

| Cost | Before | After |
|---|---|---|
| The rules, applied to five envelopes in one slot | For each open slot in each answer with terms, and for up to five slots in each waiting upload at each tip | Once for each open slot and tip |
| Commands to the event loop for uploads | Five for each, of which two scan the queue: 925 a second | Six for each batch of 50 ms: 120 a second at most, at any rate |
| Nonces for uploads | Two for each, so free uploads could fill the pool of 4,096 | Two for each batch |
| Polls of the queue while leaders omit an envelope | One each round trip for each upload | One each round trip, and one for each batch |

The lab's slots of 1 s make 120 slots open, against a few by default, so it overstates the first row. The terms still take one nonce each, like a read: the client needs its own nonce in the proof.

A batch must not show a note:

| Option | Verdict |
|---|---|
| An upload joins the batch that is open once its envelopes are queued | Verifying takes up to 3 ms, which would move a note into a later batch than padding |
| It submits at its own release, and only the verdict is shared | A full queue could refuse a note and have room again 50 ms later. Padding would be settled, and the note unresolved |
| One batch for each block | An upload would wait for up to a block before its first nonce, which is when the hold is scarcest |
| **The release is rounded up to 50 ms, and the batch reads the queue before and after its members submit** | Built. The batch follows from `release_ms`, which the carrier cannot change. A note loses up to 49 ms of its hold |

The queue can also fill and drain between the two reads. So the mempool counts the insertions that leave it full, and a batch is settled only if both reads have the same count. A count of refusals would change for a note and not for padding.

## The relay

A gateway reports a backlog once 128 requests of sends wait, with a mean age above three round trips. The terms of syncs counted. With 185 a second that needs a wait of 0.7 s, which a weak quorum has without any overload of sends.
Relays then lower their limit on sends for as long as blocks stay slow, down to 100 a second. The terms of syncs would get nine in ten of those admissions, and held uploads would fill the limit. This is computed, and no run has shown it.

So no request of a sync is a send any more, for the gateway or for the relay. An upload has its own mark, and counts as in progress only until it is forwarded. Both marks are the same for a note and for padding.

**Cost.** A backlog of blocks no longer slows the notes that syncs carry. Each needs its work, a sync carries one, and the servers' queue and the ledger's backlog still bound them. Beyond that the uploads are unsettled, and their next syncs download manifests.

The other limits have room (computed). An upload waits for about 3.2 s, so a gateway holds 600 of its 16,000 requests, and one relay of eight holds 75 of its 2,048 for each server. All relays together hold 35,000 connections, of 32,768 each.

[shed-1](../bugs/fixed/server/shed-1.md) has the reserve of a lagging server.
