# Protocol version 2: syncs, slots, prices and notices

Status: dropped after a second review by a model, except for threads, codenames and notices. [designs-set-aside.md](designs-set-aside.md) says why.
Figures marked [C] are computed; none is measured.

## The problem

In 0.1 a record's mailbox is public within a block of its send, so someone who sees only the source's
encrypted connection learns it in 23 of 24 sends. A phone's day costs 272 MB, a flood is free, and a
notice lasts 30 to 60 days while its keys last 150 to 180. This entry fixes the formats that answer all
four, together with what the read stream and threads will need, so that they change once.

The adversary of P9 watches and delays the source's link, reads and writes the public logs, and holds 13
servers and one relay operator. The goals are an advantage of 0.15 for the link alone and 0.25 with the rest.

Constraints: the network id, stored records (328 bytes), `Head`, receipts and links of 0.1 stay valid.

One rule runs through the design: **what a client does on its link depends on public values and on the
user's commands, never on the recipient, on her price, on a receipt or on a decryption.**

## 1. Configuration

`Config` version 2 has its own digest label, and a link that carries one is tagged. The untagged decoder
stays for the genesis, and for network files and receipts of version 1. It replaces the two allowances and
`record_difficulty` by:

| Field | Default | Local cluster | Meaning |
|---|---|---|---|
| `slot_s` | 900 | 1 | At most a sixth of the period |
| `sync_interval_s` | 1,800 | A few seconds | The mean of the Poisson schedule |
| `cover_per_mailbox_per_hour` | 45 | 45 | For all servers together |
| `record_work`, `envelope_work` | 250 and 16 ms of a server core | About 1 ms | Base prices, in evaluations |
| `relays` | | | Each: name, identity key, role (entry or exit), addresses, `is_draining` |

A configuration has exactly two entries that are not draining ([C] a third would thin each batch's cover to
an advantage of 0.255) and at least one exit, all with distinct keys. A draining relay is in no new plan,
and serves tickets until a later change removes it. The command refuses that removal for 7 days unless it is
forced, as for a seized relay. Registration keeps its 256 KiB puzzle.

A network whose configuration is still version 1 has one-second slots, the default prices and cover, and no
agreed relays. Each relay of the network file is then an entry and its own exit. The code path is the
same, P9 does not hold, and clients say so before a send. Operators turn slots on with one change.

## 2. Slot plans

Every fact that an envelope depends on is in one immutable value of the agreed state. If two clients
could hold different values for a slot, whoever gave them out could tell their records apart.

    SlotPlan = start_s, end_s u32, epoch u64, period u32, release_s, receipt_s, expiry_s u32,
               exit Option<[32]>, seed Digest, price_digest Digest

- A slot is named by `end_s`. It starts where the one before ended (after a long outage: at the last
  multiple of `slot_s`), and ends at the first multiple of `slot_s` that is at least `slot_s` later.
- Executing a block appends plans until `max(4, ceil(20 / slot_s))` lie ahead of the current slot, and
  drops those past `expiry_s`. `control_digest` covers all of them, for state transfer. Header version 2
  adds `plans_digest`, over the current and future plans, for clients, and `typical_count`, the running
  sum of the median mailbox's records in each slot.
- A price table is the smaller of a sparse list and 3 bits for each log. Equal tables are sent once.
- `epoch` selects the layout, the desks, the base prices and the entries. So any change takes effect at
  a slot's start, about an hour after it is agreed. A change may add desks to a period that has begun. Such
  a desk reads both of her mailboxes for that period, in separate syncs.
- `exit` is the next in turn. `seed` is the parent block's digest, so work cannot start earlier.
- `release_s = end_s`, `receipt_s = release_s + min(slot_s / 5, 180)`, and
  `expiry_s = min(end_s + lifetime, closing(period))` with `lifetime = clamp(4 * slot_s, 180, 3600)`.
- `period` is that of `end_s`. If that would leave less than `min(lifetime, period length) / 6` before
  `closing`, it is the next period, and `release_s` is that period's start, rounded up: a delay of 7 minutes
  at most, once a month. So retention, and with it every stored header, keeps its meaning.

## 3. Records

A record keeps its layout and its cipher. Its first four bytes are now the slot's `end_s`.

**Validity.** A record names a plan of the state and that plan's period, which is retained, with
`release_s <= block time <= expiry_s`. It has the work of its price, and its id is in no earlier block.
Anyone may submit one. Voters vote only for version 2 headers; version 1 blocks are still executed as
ancestors.

A stored record does not show its version, so the replay index keeps every id until its first four bytes
plus the longest lifetime and release delay. Otherwise a record of 0.1 could be saved again under the plan
that ends at its expiry. [C] That is 1.8 million ids at peak, too many to rebuild from the logs in a 2 s
start, so the index is stored beside the snapshot.

Records stay not key-committing. One record that opens for two addresses gives its sender nothing that two
records do not, since no client reacts to a decryption. The docs say that a decryption proves nothing to a
third party.

**Threads.** With `t` the reply secret of the first request, the thread's 16-byte token is the first two
bytes of 0.1's reply mailbox hash and 14 bytes of `KDF(t, "thread")`. So one derivation gives the reply
mailbox of old and new requests. A follow-up is an ordinary encrypted record of a new kind, whose body starts
with the token, which leaves its note 240 bytes. Replies to it use its own U and secret, and it starts the 31
days of polling again. The token is a bearer secret: it convinces the recipient and nobody else, and any
device with her key could forge a follow-up.

**Codenames.** A codename has at least 90 generated bits, and goes through Argon2id.
`root = KDF(codename, network id, recipient)`. For each request the client draws a random point V, keeps it
with the outbox entry, and uses the scalar `r = KDF(root, V)`. No device can repeat an `r`, and deleting
the entry forgets it.

Once the user has asked for her codename, each request also gets an **index record**, in an envelope of its
own. Its U is V, its mailbox follows from `root`, and it is sealed under a key from `root` and V. It holds
the note, and in the four header bytes the length, the kind and the distance to the request's `end_s`.
`qcf codename` uploads them for the requests that are open. A restore reads that one unrelated mailbox,
and recomputes each request with its reply key. Anyone can test a guessed codename against the logs, and
the words reopen these requests until their periods are deleted.

| Rejected | Why |
|---|---|
| `r` from a counter | A restored device cannot know of a pending or deleted request, and would repeat `r` |
| A 6-byte salt in each record, with a 12-byte AES-GCM tag, and a restore that scans the recipient's mailbox | The first draft. The scan shows that mailbox to a server, and its size to the link. |
| An index record for every request | It would double the writes, and the download of the storm |
| Both records in one envelope | The exit would link the two mailboxes |
| A larger record | Every period file, page and stored receipt has 328-byte records |

## 4. Prices

Work is Argon2id with the largest memory whose proof verifies in under 50 µs (about 32 KiB and two
solutions), over `H(plan seed, record id)`. Each solution comes from its own random 64-bit start, and they
are sorted, so a proof shows neither its solver's speed nor its thread count. SHA-256 gives special hardware
far more, and Equi-X and HashX are LGPL; 32 KiB still suits a GPU.

`Head.allowance_full_us` becomes a debt, and a new period inherits it. Each record adds one, and it drains by
341 in each slot (32,768 a day at the default length). A plan's price for a log is the base price times
`2^min(6, debt / 4096)`, so at most 16 s of a server core. The desk mailbox has 64 times the step and drain.
Notice logs follow the same rule as records.

[C] A flooder with 8 cores who never pauses pays the cap after the first hours: 43,000 records or 14 MB a day.
Cover costs each server 0.16 cores.

**The open trade-off.** A price lags by the plans ahead and a record's lifetime, 2.25 hours, or 4.5 if the
flooder holds his records back. What he writes meanwhile at the base price sets how long the price stays up:

| Debt's ceiling | A flooder who pauses until the price has fallen | An attacker who raises many prices to make cover unaffordable |
|---|---|---|
| 262,144 | [C] 170 MB in a day, every 8.3 days | [C] 18 core-hours hold a mailbox at the cap for 7.5 days. With half a core of cover on each server, 32 cores leave 29% of the cover, an advantage of 0.22 and 0.37. |
| Lower, or at most one level for each slot | More bytes | Costlier |

Privacy comes first. The debt therefore grows by at most one level in a slot, and its ceiling is to be
chosen with a model of both attackers before this is built. Servers solve cover on all idle cores, operators
can add solver machines (full cover at the cap everywhere takes 10 cores for each server), and thin cover
raises an alert. Each cover group states its fraction, and a spool treats a slot below 70% as one without
cover. A large enough attacker then delays sends, and does not expose them.

## 5. Envelopes and relays

An entry is one **spool** process with a disk, and any number of stateless **fronts**, which end the
clients' TLS, carry the read streams, and pass every envelope and ticket to the spool. One process can be
both. Layers are HPKE base mode (X25519, HKDF-SHA-256, AES-128-GCM) from the `hpke` crate.

    inner    = Seal(exit's slot key,  info = (network id, end_s, entry key), mailbox | record | work)
    outer    = Seal(entry's slot key, info = (network id, end_s),            is_real | H(ticket) | inner)
    Envelope = end_s | outer | work over H(plan seed, entry key, outer)
    receipt key = the inner context's export; each sealed receipt has a random nonce

A relay draws a key for each of its planned slots, stores it, signs it with `(network id, role, end_s)`, and
erases it once the slot's batch is acknowledged (entry), or every batch is opened (exit), or at `expiry_s`.

1. **Keys.** A spool stores the first exit key that it gets for a slot and serves no other, so an exit cannot
   date a send by its key. It serves it to the servers at once.
2. **Cover.** Each server draws a Poisson number of records for each slot and entry, and solves them as soon
   as the plan exists. It uploads them in ordinary envelopes, signed as a group with its identity key, and
   retries. Each server has its own quota, so a flood cannot push cover out. Their receipts are discarded.
3. **Opening.** A spool gives a slot's keys to clients only when it holds every server's group, or those of
   n - f a whole slot after it got the exit's key. Otherwise an exit could publish its key when the source
   connects, and open her envelope alone. After a long outage sends therefore wait for a slot or two. Slots
   under a minute, which protect nothing, open at once.
4. **Upload.** The spool checks the work, opens the outer layer, drops a dummy, and appends a real envelope
   to the slot's file. It drops a repeated or late one. Each slot has a quota, which reserves disk for the
   receipts too. It never evicts. When it is nearly full, its greeting says so and clients send dummies.
5. **Batch.** At `end_s` the spool sorts the inner layers, fixes that batch on disk, and sends it, signed,
   with whether the slot was opened, until the exit acknowledges it or the slot expires. The exit takes one
   batch of bounded size from each entry for a slot.
6. **Release.** With both batches, each of an opened slot, the exit opens them, drops invalid and repeated
   records, shuffles, stores the result, and submits it in chunks to random servers until each record has a
   verified receipt or expires.
7. **Any other release carries standby cover,** a third of the cover rate, which the exit solves while it
   waits ([C] 1,920 core-seconds; none for slots under a minute). Without it, a lying entry could forward only
   the source's envelope while the other entry is down. A batch that comes later still gets a release of its
   own, with new standby cover, so an entry's outage costs time.
8. **Receipts.** At `receipt_s`, or once the release is complete if that is later, the exit returns one
   list for each batch, in its order: a receipt padded to one size and sealed, or nothing. The spool
   stores them by `H(ticket)` for 7 days, and frees the space of the others.
9. **Collection.** A ticket gets an answer of one size at a fixed time: the sealed receipt, none, or "this
   slot's list has not come". Only the last makes a client ask again, and it is the same for the whole batch.
   The client opens the answer after the connection has closed, and never requests links for it.

[C] With a lying entry or exit and 13 servers, the honest cover in the source's set is
`45 / 4 * 27 / 40 / 2 = 3.8` records in a mailbox and slot, an advantage of 0.21. Standby cover gives
3.75. The link alone faces 11.25, an advantage of 0.12.

**Outcomes.** A request goes from queued to `refused` (nothing left the device, and it leaves the queue), or
to pending, which is stored before the first byte. Pending ends `saved` with a receipt, or else `unknown` a
fixed time after `expiry_s`. It is never sealed again. The entry does not say whether it stored an envelope:
no safe action could depend on its word. Reply polling starts at the upload, whatever the outcome.

**Choice of entry.** A profile keeps its entry. It leaves one that drains, or after several syncs in a row
that failed in a way that dummies share: no connection, no open slot, full, no links, no read, or more than
f servers unreachable. It does **not** leave after lost envelopes. A lying exit could withhold the receipts
of one mailbox, and the change of entry would show on the link. The client tells the user and offers the
change. Open tickets are collected at the entry that issued them.

## 6. The sync

One connection. The tick is `clamp(slot_s / 8, 0.1, 2)` s.

| Step | Direction | Content |
|---|---|---|
| Greeting, with the TLS handshake | Down | Gateway keys, the relay's latest checkpoint, its plans and prices, the keys of open slots, whether it is full. The same for every client. |
| Read | Up | A server, a grant of frames, and a sealed request: mailbox by layout, start time, nonce |
| Frames | Down | Heads, and pages of records and notices. The nonce proof and the heads that changed go in the next frame once the server has them, and their records follow. |
| Upload, one tick after the fresh checkpoint, or a dummy at a deadline without one | Up | One envelope and one ticket, real or dummy |
| Response, one tick later | Down | The ticket's answer |

A real envelope leaves only after a fresh checkpoint. It names the first open slot that ends at least two
round trips after the upload. A client that knows when its next sync is due builds the envelope ahead. One
that is not ready, or whose slot has passed, waits for a later sync. Missing epoch links come from the relay.

**`qcf send`** makes one sync to upload, and one at `receipt_s`, repeated only while the slot's list has
not come. If **any** price of the plan is above the base, every send makes one more: the upload comes after
a wait that suffices for the plan's highest price on a slow phone. Otherwise the time that work takes would
name a mailbox whose price the observer has raised, for 2 core-hours. Work that is still not ready leaves the
envelope to the schedule.

**Frames** have 4,096 bytes. The server seals them under a key from the request's HPKE export and a random
response nonce, with a counter. The relay sends exactly the granted number, and pads the rest of a grant
once the server fails or misses the grant's deadline. The first grant follows from the growth of
`typical_count` over the time offline, and is at most 32. Later grants follow from a verified head, are
pipelined, and are at most 64, which bounds what one lying server wastes.

In a scheduled sync the relay releases each grant at a multiple of the tick, and the client acts on a
failure only at the grant's end. A lying server then has one bit on the link for each grant: whether the
client needs another server. A sync that a person waits for cancels at the first invalid frame and hedges,
so there a server also has timing. Both concern only the mailbox that is read.

**The start** is a time, not a position: the last point of a grid before the previous read. The grid's
points are receipt times, and its step is the largest power of two of slots that is at most a third of the
time offline. A server keeps each log's length at those points, or falls back to a search over `end_s`.
The client accepts a start that is not after its cursor, and whose second record is no more than two
lifetimes older than it asked for. A reader without a cursor needs a witness: the stream starts at position
0, or with the last record that had expired by the time that she needs. A download that continues after a
time budget names a page boundary instead.

**Rotation.** Each scheduled sync reads a reply mailbox with probability 1/8, in turn, and otherwise the own
mailbox. A profile without an address has a random own mailbox. A profile without an open request has a
random reply mailbox, which it replaces after 31 days. A new reply mailbox, real or decoy, is read from the
time of the previous reply read, and a decoy asks for a witness as a real one does.

[C] A quiet day takes about 1.9 MB and 6 s of CPU.

## 7. Notices

Each mailbox has a notice log for each period, kept for 8 periods in a second store, under
`Header.notice_roots`, with the layouts of those periods. Every read of a mailbox includes it. A notice goes
to the log of the block's period, takes only its seed and price from the current plan, and is submitted at
once. The log's kind is part of the record's id and key.

A notice in the log of period L is **two** records: one under the key of L, which every device that is
registered by then holds, and one under the key of L + 5, which every device gets that registers while the
noticed keys still open something. Servers recompute both before they release a share, and require that L
is not before the claim's period. Each body holds the certificate, whose claim now includes the device's
name; the servers therefore see that name. Cover is 6 pairs a day in each mailbox.

A reader tries one key on each record. She erases the key of L only once that notice log is read to its
end, and after a renewal she reads again the logs for which she had no key.

| Rejected | Why |
|---|---|
| A notice key without a period | Whoever registered once would see the owner's devices for ever, and profiles of 0.1 would see no notice until they renewed |
| Keys for the 7 earlier periods | Twice the shares, and they would open old requests that someone has kept |
| A lower price for notices | [C] Eight cores could then write 59 MB a day, kept for 8 periods |

The ownership certificate gets a new label and no longer signs named requests. Each server returns a
**sender token** with its shares, after the notice's receipt, and 27 of them are the certificate of a named
request. Certificates and keys that 0.1 issued keep working until their periods end, so P8 holds in full
only six periods after an upgrade.

## Limits to publish

- With k open threads each reply read is k times as large, which the link shows for k above 1. So does a
  ticket that is collected at a former entry.
- A lying exit can make one mailbox's sends `unknown`. A user who then sends again shows that on her link.
- An entry that stays dead delays every send by the time that standby cover takes, until it is drained.

To measure first: a release of 450,000 proofs costs each server 22 core-seconds, against the budgets of
`docs/reference/peer-messages.md`.

## What a model's review of the first draft found

It had 26 findings, and P9 failed as written. Each is answered above. These were the wrong guesses:

| The first draft | What broke it |
|---|---|
| `qcf send` made a second sync only if its work was not ready | The observer raises one mailbox's price, and counts the syncs: advantage 1 from the link alone |
| A spool served an exit's key whenever it had one | The exit publishes it as the source connects, before any cover is uploaded |
| Standby cover only for a missing batch | A punctual batch without cover |
| Suppressing cover by prices takes 500 cores | 32: the attacker buys the debt at the base price |
| A restore scans the recipient's mailbox | That names the mailbox |
| A profile leaves its entry after losses through two exits | A tag |
| Frames under the request's export and a counter | A relay replays the request, and gets two streams under one nonce |
| One random start for a proof's counters | Their distance shows the number of threads, and so tells phones from cover |
| Notice keys followed the claim's period | A claim that crosses a period's end hides both notices |
| The entry said "stored" | Acting on it allows a refused write that appears, or a duplicate |
| The reply mailbox derived from a new token | Replies to requests of 0.1 would never be read |
| `plans_digest` alone | A state transfer could forge a past plan |
| The fresh heads ended the stream | A flood of her own mailbox would postpone every send |
| Grants rounded to a power of two | 2.5 MB a day, with no margin |
