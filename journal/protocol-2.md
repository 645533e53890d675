# Protocol version 2: syncs, slots, prices and notices

Status: designed, not built. Figures marked [C] are computed here; none is measured.

## The problem

In 0.1 a record's mailbox is public within a block of its send, so someone who sees only the source's
encrypted connection learns it in 23 of 24 sends. A phone's day costs 272 MB, a flood is free, and a
notice lasts 30 to 60 days while its keys last 150 to 180. This entry fixes the formats that answer all
four, together with what the read stream and threads will need, so that they change once.

The adversary of P9 watches and delays the source's link, reads the public logs, and holds 13 servers
and one relay operator. The goals are an advantage of 0.15 for the link alone and 0.25 with the rest.

Constraints: the network id, stored records (328 bytes), `Head`, receipts and links of 0.1 stay valid.
Notes keep their 256 bytes.

## 1. Configuration

`Config` version 2 has its own digest label, and replaces the two allowances and `record_difficulty` by:

| Field | Default | Meaning |
|---|---|---|
| `slot_s` | 900; 1 on a local cluster | |
| `sync_interval_s` | 1,800 | The mean of the Poisson schedule |
| `cover_per_mailbox_per_hour` | 45 | For all servers together |
| `record_work`, `notice_work`, `envelope_work` | 250, 60, 16 ms of a server core | Base prices, in evaluations |
| `relays` | | Each: name, identity key, role (entry or exit), addresses, `is_draining` |

A configuration needs two entries and one exit that are not draining, with distinct keys. A draining
relay is in no new plan, and serves tickets until a later change removes it. The server command refuses
that removal for 7 days unless it is forced, as for a seized relay.

A network whose configuration is still version 1 has one-second slots and no agreed relays. Each relay
of the network file is then an entry and its own exit. The code path is the same, P9 does not hold, and
clients say so before a send. Operators turn slots on with one change.

## 2. Slot plans

Every fact that an envelope depends on is in one immutable value of the agreed state. If two clients
could hold different values for a slot, whoever gave them out could tell their records apart.

    SlotPlan = start_s, end_s u32, epoch u64, period u32, release_s, receipt_s, expiry_s u32,
               exit Option<[32]>, seed Digest, typical_count u64,
               prices Vec<(log index u32, level u8)>     (only the levels above 0, ascending)

- A slot is named by `end_s`. It starts where the one before ended (after a long outage: at the last
  multiple of `slot_s`), and ends at the first multiple of `slot_s` that is at least `slot_s` later.
- Executing a block appends plans until `max(4, ceil(20 / slot_s))` lie ahead of the current slot, and
  drops those past `expiry_s`. Header version 2 adds `plans_digest`, over the current and future plans.
- `epoch` selects the layout, the desks, the base prices and the entries. So any change takes effect at
  a slot's start, about an hour after it is agreed. A change may add desks to a period that has begun.
  A reader reads every mailbox that her address had in any epoch that a plan of that period can name.
- `exit` is the next in turn. `seed` is the parent block's digest, so work cannot start earlier.
- `release_s = end_s`, `receipt_s = release_s + clamp(slot_s / 5, 0, 180)`, and
  `expiry_s = min(end_s + lifetime, closing(period))` with `lifetime = clamp(4 * slot_s, 180, 3600)`.
- `period` is that of `end_s`. If that would leave less than `min(lifetime, period length) / 6` before
  `closing`, it is the next period, and `release_s` is that period's start: a delay of 7 minutes at most,
  once a month. So retention, and with it every stored header, keeps its meaning.

## 3. Records

    0.1:  expiry_s (4) | U (48) |            ChaCha20-Poly1305 of 260 bytes, 16-byte tag
    2:    end_s (4)    | U (48) | salt (6) | AES-256-GCM of 258 bytes, 12-byte tag

The plaintext is a `u16` with the kind and the length, and the 256-byte body. The key is
`KDF("qcf-v2-record-key", KEM secret, log, end_s, salt)`. A reader computes one pairing and tries both
ciphers. Cover is a valid U and random bytes, as before.

The salt exists for codenames. A source's scalar is `r = KDF(root, log, end_s, salt)` with
`root = KDF(codename seed, network id, recipient)` and a random salt. Another device that has the words
and the address reads the recipient's mailbox once, recomputes U for each record (one multiplication),
and so recovers her notes and reply keys. Two devices repeat an `r` with probability 2^-48 for each pair
of sends to one address in one slot. Replies, notices and cover draw `r` at random.

| Rejected | Why |
|---|---|
| `r` from a counter | A restored device cannot know of a pending or deleted request, and would repeat `r` |
| A 2-byte salt beside a 16-byte tag | 2^-16 is not "never" |
| A larger record | Every period file, page and stored receipt has 328-byte records |
| A key-committing tag | One record that opens for two addresses gives its sender nothing that two records do not, since no client reacts to a decryption. The docs say that a decryption proves nothing to a third party. |

**Threads.** With `t` the reply secret of the first request, `token = KDF(t, "thread")[..16]`. The thread
id and the reply mailbox derive from the token. A follow-up is an ordinary encrypted record of a new
kind, whose body starts with the token, leaving 240 bytes. Replies to it use its own U and secret. The
token is a bearer secret: it convinces the recipient and nobody else, and any device with her key could
forge a follow-up.

**Validity.** A record names a plan of the state, in that plan's period, with
`release_s <= block time <= expiry_s`, has the work of its price, and its id is in no earlier block.
Anyone may submit one; the rule does not need to know the exit. Voters vote only for version 2 headers.
Version 1 blocks are still executed as ancestors, and their unexpired records stay in the replay index.

## 4. Prices

Work is Argon2id with the largest memory whose proof verifies in under 50 µs (about 32 KiB and two
solutions), over `H(plan seed, record id)`, from a random 64-bit counter, so a proof shows neither its
solver's speed nor its thread count. SHA-256 gives special hardware far more; Equi-X and HashX are LGPL.

`Head.allowance_full_us` becomes a debt, with the same arithmetic: each record adds one, it drains by 341
in each slot (32,768 a day), and it stops growing at 262,144. A plan's price for a log is its base price
times `2^min(6, debt / 4096)`, so at most 16 s of a server core. The desk mailbox has 64 times the step,
drain and ceiling. Notice logs have an eighth of them.

[C] A flooder with 8 cores can work at the base price for 2.25 hours (the plans ahead, the slot and the
lifetime): 259,000 records, 85 MB, on the first day. He then pays the cap: 43,000 records or 14 MB a day.
If he waits for the price to fall instead, that takes 8 days, for a mean of 11 MB a day. Cover costs each
server 0.16 cores. If prices would take it past half a core, a server skips cover uniformly at random and
raises an alert; holding enough mailboxes at the cap for that takes about 500 cores.

## 5. Envelopes and relays

An entry is one **spool** process with a disk, and any number of stateless **fronts**, which end the
clients' TLS, carry the read streams, and pass every envelope and ticket to the spool. One process can be
both. Layers are HPKE base mode (X25519, HKDF-SHA-256, AES-128-GCM) from the `hpke` crate.

    inner    = Seal(exit's slot key,  info = (network id, end_s, entry key), mailbox | record | work)
    outer    = Seal(entry's slot key, info = (network id, end_s),            is_real | H(ticket) | inner)
    Envelope = end_s | outer | work over H(plan seed, entry key, outer)
    receipt key = the inner context's export

A relay draws a key for each of its planned slots, stores it, signs it with `(network id, end_s)`, and
erases it once the slot's batch is acknowledged (entry) or opened (exit), or at `expiry_s`. A spool stores
the first exit key that it gets for a slot and serves no other, so an exit cannot date a send by its key.
It serves none for an exit that it cannot reach, and a client then names the next slot that has one.

1. **Upload.** The spool checks the work, opens the outer layer, drops a dummy, and appends a real envelope
   to the slot's file. It drops a repeated or late one. The front acknowledges at a fixed time after the
   upload, whatever happened, with one bit inside TLS for "stored". The spool reserves disk for the
   receipt too, and never evicts. When it is nearly full, its greeting says so and clients send dummies.
2. **Cover.** Each server draws a Poisson number of records for each slot and entry, and uploads them
   as soon as the plan exists, in ordinary envelopes, signed as a group with its identity key. Each server has
   its own quota at the spool, so a flood cannot push cover out. The spool discards cover's receipts.
3. **Batch.** At `end_s` the spool sorts the inner layers, fixes that batch on disk, and sends it, signed,
   until the exit acknowledges it or the slot expires. The exit takes one batch from each entry for a slot.
4. **Release.** When it has every entry's batch, or `clamp(slot_s / 15, 1, 60)` s after `release_s`, the
   exit opens them, drops invalid and repeated records, shuffles, stores the result, and submits it in
   chunks to random servers until each record has a verified receipt or expires.
5. **A release that lacks an entry's batch carries standby cover,** a third of the cover rate, which the exit
   makes itself. Without it, a lying entry could forward only the source's envelope while the other entry is
   down. A late batch gets a release of its own with fresh standby cover, so an entry's outage loses
   nothing. The exit prepares one set in advance (2 cores during its turns) and a second on demand.
6. **Receipts.** At `receipt_s`, or once the release is complete if that is later, the exit returns one
   list for each batch, in its order: a receipt padded to one size and sealed, or nothing. The spool
   stores them by `H(ticket)` for 7 days.
7. **Collection.** A ticket gets an answer of one size at a fixed time: the sealed receipt, none, or "this
   slot's list has not come". Only the last makes a client ask again, and it is the same for the whole batch.

[C] With a lying entry or exit and 13 servers, the honest cover in the source's set is
`45 / 4 * 27 / 40 / 2 = 3.8` records in a mailbox and slot, an advantage of 0.21. Standby cover gives
3.75. The link alone faces 11.25, an advantage of 0.12.

A profile keeps its entry. It leaves one that drains, that reports more than f servers as unreachable
while another does not, or after losses through two different exits. It collects open tickets at the
entry that issued them.

## 6. The sync

One connection, in this order. The tick is `clamp(slot_s / 8, 0.1, 2)` s.

| Step | Direction | Content |
|---|---|---|
| Greeting, with the TLS handshake | Down | Gateway keys, the relay's latest checkpoint, its plans, slot keys, whether it is full. The same for every client. |
| Read | Up | A server, a grant of frames, and a sealed request: mailbox by layout, start time, nonce |
| Frames | Down | Heads, pages of records and of notices, then the fresh heads with the nonce proof, and the tail |
| Upload, one tick after the fresh checkpoint | Up | One envelope and one ticket, real or dummy |
| Acknowledgement, one tick later | Down | "Stored", and the ticket's answer |

A real envelope leaves only after a fresh checkpoint, and is in the outbox first. If it is not ready, a
dummy goes and it waits for a later sync. A client that knows when its next sync is due builds the
envelope for that slot ahead. It names the slot that contains the upload's time plus two round trips.
Missing epoch links come from the relay, never from a server.

**Frames** have 4,096 bytes, sealed by the server under a key exported from the request's HPKE context,
with a counter as the nonce. The relay sends exactly the granted number. Once a server fails or stalls,
it fills the rest with padding; the client acts on a failure or an invalid page only at the grant's end,
and asks another server. The first grant follows from the growth of `typical_count` (the median mailbox's
records) over the time offline, rounded up to a power of two, and is at most 32. Later grants follow from a
verified head and are at most 64, which bounds what one lying server wastes. A scheduled sync asks the
relay to release each grant only at a multiple of the tick.

A lying server still has one bit on the link for each grant: whether the client needs another server. In
a sync that a person waits for, it also has the timing of its frames. Both concern the mailbox that is
read. No server sees the mailbox that is written in connection with a sync.

**The start** is a time, not a position: the last point of a grid before the previous read. The grid's
points are receipt times, and its step is the largest power of two of slots that is at most a third of the
time offline. A server keeps each log's length at those points, or falls back to a search over `end_s`.
The client accepts a start that is not after its cursor, and whose first record is no more than two
lifetimes older than it asked for. A reader without a cursor asks two lifetimes earlier, and accepts a
start of 0 or a first record that had expired by the time that it needs. A download that continues after
a time budget names a page boundary instead.

**Rotation.** Each scheduled sync reads a reply mailbox with probability 1/8, in turn, and otherwise the own
mailbox. A profile without an address has a random own mailbox. A profile without an open request has a
random reply mailbox, which it replaces after 31 days. A new reply mailbox, real or decoy, is read from the
time of the previous reply read, so its first read has the usual size. With k open threads each read is k
times as large, which the link shows for k above 1.

`qcf send` makes one sync to upload (two if the work is not ready), and one at `receipt_s`, repeated only
while the slot's list has not come.

## 7. Notices

Each mailbox has a notice log for each period, kept for 8 periods in a second store, under
`Header.notice_roots`. Every read of a mailbox includes it. A notice is valid from its slot's start, and is
submitted at once.

A registration in period p gets the keys up to p + 5. It writes **two** records: one under the key of p,
which every device that is registered by then holds, and one under the key of p + 5, which every device
gets that registers while any of those keys still opens something. A reader tries one key on each record.
Servers recompute both before they release a share. Each body holds the certificate and the device's name,
which the servers therefore see. Cover is 6 pairs a day in each mailbox.

| Rejected | Why |
|---|---|
| A notice key without a period | Whoever registered once would see the owner's devices for ever, and profiles of 0.1 would see no notice until they renewed |
| Keys for the 7 earlier periods | Twice the shares, and they would open old requests that someone has kept |

The ownership certificate gets a new label and no longer signs named requests. Each server returns a
**sender token** with its shares, after the notice's receipt, and 27 of them are the certificate of a named
request. Certificates and keys that 0.1 issued keep working until their periods end, so P8 holds in full
only six periods after an upgrade.
