# One shape for a sync

## The problem

A source's employer could tell a send from a sync at a glance: another request, a pause for the work, and later a manifest. A profile that had written also read one
more mailbox for a month, and a new profile could not sync at all. So the readers of a news app were no cover for its sources. A note that was written offline was refused.
`docs/users/sync.md` describes what was built. This entry has the options.

## How a request names its reply mailbox

| Option | Cost | Verdict |
|---|---|---|
| Draw the ephemeral key until the derived mailbox is the profile's | One pairing for each try, and 32,768 tries for a name that survives every layout: about 30 s | No |
| Two bytes of the body | A note of 256 bytes that does not compress no longer fits | No |
| Spare bits of the plaintext's header | The version, kind and length took 32 bits and need 17 | **Built** |

The stored `ReplyCapability` sits in the middle of three kinds of rows. It marks the name's presence in the compression flag of its point, which is otherwise always set, so no row needed a migration.

A mailbox that one recipient knows must never be named to another. The profile stores no recipient for that, since deleting a request must erase its address. The mailbox is
replaced when its last request closes. A request that never arrived does not count: otherwise a watcher who cuts an upload would see the next read start anew only for a real note.

Only a profile that syncs has a random mailbox. Giving one to every sender would have changed `request_id` in the output of every script that sends and fetches. The first sync
of a profile that has written adopts its request's mailbox instead.

The first read of a new mailbox needs the current period, which only a checkpoint proves. Asking first adds a connection or reorders the two, and marks a first sync. So the first read
guesses the period by the device's clock, and the commit corrects a wrong guess. No request names the mailbox before that.

## The work

An envelope's work takes 4 s of a server core, five times that for the largest submission, and is valid for 70 to 80 minutes.

| Option | Problem |
|---|---|
| Every sync waits long enough for the work | 13 s or more for every phone, 48 times a day, and the largest note still never fits on a slow one |
| The work follows one sync, and the next uploads | A device that wakes every few hours never sends |
| Every sync does work, also for padding | 190 s of a server core for each phone and day |
| **The second, and a window in every sync whose predecessor is too old** | Built. The window depends on the time between two syncs, which the watcher knows already |

The price is that a sealing secret is now stored. It is taken only inside the transaction that stores its envelope, and work that is done in memory only ever adds new secrets.
A copied profile can still use one twice.

## The commit

A direct send pads its commit, and doubles the padding if the commit is late. That shows a late commit. A sync never waits: at a fixed time it uploads what is committed, and otherwise padding.
A late note goes back to the queue. A device whose commits always take over 2 s cannot send this way, and is told so.

## The server's answer

One nonce's block is not the same wait as an envelope's, which travels by another path and can be a block later. The server therefore commits two nonces in a row for both, and
verifies the envelope meanwhile. A refusal is an acceptance without envelopes, since a rejection has another size. Padding is answered with a real checkpoint, which the client verifies too.

### The hold

Two blocks were too few against [leaders that omit envelopes](../bugs/fixed/server/sync-3.md). The figures are computed, for 40 servers 100 ms apart.

| Option | Cost | Verdict |
|---|---|---|
| Answer after two blocks, with or without the acceptance, and let the next sync ask again | None while leaders are honest | A lying server could delay a note by two syncs, and a device that syncs rarely would need the manifests, which shows the note |
| Every upload waits for all of its server's pending envelopes | None while leaders are honest | It hides a note only among the 20 uploads that wait at that server |
| Wait for blocks of f + 1 distinct leaders | 3 to 5 s, and over 15 s when blocks are slow | It is exact, but syncs would time out under overload, and every phone would then download manifests |
| **Hold the answer for 2 s after the first block** | 1.6 s for each sync, and a relay's connection for as long | Built. It leaves [sync-6](../bugs/fixed/server/sync-6.md) |

The client asks a second server after 3.2 s in place of 2 s. It first also tried for 4 s longer, so that it still reached five servers. But the promise check had found that a sync which loses its quorum ended after 14 s, against a promise of 12.
So the pause before the upload now counts against its timeout, and three servers at most can answer in time. If 13 of 40 withhold their answers, 3% to 10% of the uploads then fail in place of 0.2% (computed), or about a third of those whose download took its whole 5 s. The next sync resolves them.

A gateway had counted waiting uploads in the backlog by which relays shed sends. Their mean age was already at that target, and the hold would have put it at four times the target. They no longer count.

## Fixed times

The audit had found that a first sync asks for its terms 12 ms later. Reading the code gave three ways in which a first sync differed, and all were closed together:

| Difference | Change |
|---|---|
| The upload's dial waited for a read of the profile's proxy setting, which competes with the read's first commit | Every dial of a sync is checked before its first connection |
| Each request left as soon as the device was ready | The terms and the upload leave at multiples of 250 ms after the first connection, which costs about 0.3 s |
| A relay could not defer a first sync. That told a relay which asks, and moved the audit's later syncs to quieter moments | A new profile's first sync is deferred like any other |

| Build | Pairs | The machine's load | Sent a note? | Awaits a reply? |
|---|---|---|---|---|
| Before | 10,000 (± 0.011) | 130 to 350 | 0.504 | 0.525 |
| Before, a release build | 2,000 (± 0.025) | 25 to 80 | 0.504 | 0.503 |
| After, the dev profile | 2,000 | 50 to 280 | 0.516 | 0.498 |
| After, the dev profile | 10,000 | 55 to 440 | 0.505 | 0.507 |

In the last run no single feature was more than 2.8 standard errors from 0.5, among 124 that varied. Which of the three changes mattered was not measured. The runs preceded the shorter timeout of the upload.

## A lost upload

"Exactly once" needs a proof that an unanswered upload is absent, and only the slot's manifests give one.

| Option | Problem |
|---|---|
| Upload the same bytes again after the slot | The servers answer a late envelope otherwise than padding, and cannot know which padding had arrived |
| Send a new record, and let the recipient drop the repeat | A watcher who cuts each answer gets two records, and so twice his advantage |
| Download the manifests only for a note | He cuts one upload, and sees who downloads them |
| **Download them after any lost upload** | Built. It costs each sync two commits, and about 180 kB after a cut on a quiet day |

## What went wrong

- The first sync of a profile that had written waited for the profile's lock before it connected. Two tests of `bug-store-2` caught it. It now skips the adoption if the lock is held.
- At 32 kbit/s the download of a manifest missed its hedging delay in every sync, and never finished. The first guess was the upload's 13 kB, but the cause was the read, which a source's sync had mostly skipped before. On a slow link the read, the manifest and the upload now run in turn.
- A first sync could not be deferred, and so opened its two connections at once, while later ones opened them in turn. Every sync now takes the same first step.
- The audit first found "awaits a reply, or new" at an AUC of 0.62 to 0.66 in three runs of 1,000 pairs. Every time of a new profile's sync was longer, the servers' own included. Its 500 workers ran in step and loaded the
  cluster in waves, and only the new profile had a client that was not yet warm. With a newly opened profile and a random start for both, it was 0.499 in 1,500 pairs. The two changes were not measured apart.
- With 10,000 pairs it was 0.525 ± 0.011, a miss, at a load of 130 to 350 on 32 cores. The strongest feature is the start of the request for the terms: 94 ms after the read's for a first sync, and 83 ms for a later one.
  A guess is that a first sync's dial check or commit contends for the profile. Another is that only a later sync can be deferred and repeated, which moves its samples to quieter moments. Neither was tested.
- In one run no note was sent at all. The likely cause is a relay that deferred every second sync, so the audit now records the next one.

## What is not hidden

The log of envelopes is public and has the time of each block. At 0.35 sends a second, a window of one second is empty with a chance of e^-0.35, or 70%, which rules that sync out. The audit does not
give its observer that log. Hiding it would need servers to hold envelopes back, or padding that enters blocks.
