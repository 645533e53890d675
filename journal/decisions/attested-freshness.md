# Fresh reads without a leader

**Problem.** A read was fresh once a block held its nonce. In the storm a reference phone's median was 1.29 s for any mailbox of up to 700 records, which pointed at that wait and not at its link. Each faulty leader added up to 0.6 s, and after an outage every phone waited for the first block. `nonce-freshness.md` had rejected only a quorum's signature for each client.

## Options

Times are at a round trip of 100 ms and 40 servers. All but the last are on paper.

| Option | Verdict |
|---|---|
| One collector batches the roots of all gateways | 10 signatures a second, but four hops against a block's four, and the collector is a leader again |
| Each signer signs one tree over the roots that it has received | The 27 trees differ, so the client needs 27 paths and 27 pairings |
| Each gateway collects Ed25519 signatures | Seven times cheaper to sign, and each can have its own bound. But only the identity keys are Ed25519, and they survive a reshare. Keys seized in several epochs would add up to a quorum for a client with an old network file. |
| **Each gateway collects signatures of the roster's BLS keys** | Chosen. Rounds are paced so that a server signs 250 times a second at most. |

An aggregate needs one message, and the signers' bounds differ when a request straddles a notarization. A bound that the gateway fixes in advance is either refused or names a block that a faulty leader may never get finalized. So a signer raises the requested bound to its own, and an attestation has up to two aggregates.

The nonce still goes into a block, and the first proof wins. No case is then slower than before, and the attestation needs no liveness argument.

## Why it keeps P2

Let a receipt exist when the client draws its nonce. It holds a certificate of finalize votes for a view r of some epoch. Let the client accept an attestation of epoch e with a checkpoint C.

1. Each signer signed the root after the nonce existed, and so after every vote of that certificate.
2. **The receipt is of epoch e.** Its voters and the signers are two quorums of one roster, and share an honest server. That server's bound is at least r, so the view of C's certificate is too. Finalized blocks form one chain in the order of their views, so C holds the record.
3. **It is of an earlier epoch.** C descends from every block of that epoch.
4. **It is of a later epoch.** Then the last block of e had a certificate before the nonce existed. By step 2, C is that block, whose `config_digest` is the next epoch's, and the client refuses it. A retired roster cannot sign later, since its honest members erase these keys.

It remains that an honest server's bound covers all its finalize votes in the epoch.

| Votes | Covered by |
|---|---|
| Of this run | The bound rises before the vote is signed, and all engines of the epoch share it |
| In the journal | The replay raises it. No statement is signed until an engine has first asked for a vote, which by its source follows the replay. |
| At or below the committed view, which the replay skips | The bound includes that view |
| In a damaged page of the journal | The bound includes the lost views |
| Lost with a restored disk | A fenced server signs no statement. A nonce lifts the fence above every earlier vote, and the bound includes the views below it. A restore without the mark counts as a fault, as for votes. |

A statement is true at one moment and promises nothing, so it needs no journal and cannot conflict with a vote.

**P5.** Without a quorum there is no attestation, so reads are labeled stale as before.

**Time.** C may be older than the call, after an outage by its whole length. Sends and registrations take the time for the present, so `Request::Fresh` keeps the block, and its type admits no attestation. A fetch uses the time only for what holds of any checkpoint: which periods are closed or deleted, which records and notes have expired, and up to when the mailbox was read. An old time delays an erasure, the warning about expired keys, or the read of a reply mailbox that became due in the outage, until the next call. It hides no record of the mailbox that was read, since none is later than C.

## Measured

The simulation with 40 servers, one-way delays of 45 to 50 ms, and 500 nonces a second spread over the honest servers. The wait is at the server. One run each.

| Setting | Block only: p50 / p99 | With attestations | Answered by a block; with two aggregates |
|---|---|---|---|
| Healthy, 6 s | 279 / 354 ms | 181 / 261 ms | 17%; 3% |
| 13 killed, 8 s | 289 / 526 ms | 184 / 259 ms | 6%; 24% |
| 13 leaders withhold their blocks, 14 s | 408 / 2,065 ms | 188 / 262 ms | 3%; 12% |
| 13 leaders get their blocks notarized late, 20 s | 638 / 1,961 ms | 227 / 1,391 ms | 31%; 13% |
| 28 restart after an outage: the longest wait, in six runs | 0.66 to 1.25 s | 0.57 to 0.74 s | |

A healthy server's metered CPU time rose from 0.04 to 0.11 of a core, whatever the number of readers. It also sends and receives 500 more small messages a second each, which that figure omits. An idle network pays nothing. The client makes one or two more pairing checks.

Late notarization still delays reads. Some honest servers then vote to finalize a block that only a descendant makes final, and nobody can know that the faulty servers hold no certificate for it.

**Wrong guess.** We took the end of the replay for known once the fence is lifted. A server that had voted in the interrupted view first asked for a vote after its certification timeout, in the engine that followed the fenced one, so it signed nothing for a second. A fenced engine now has half the timeouts.
