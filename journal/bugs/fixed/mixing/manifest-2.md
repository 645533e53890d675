# manifest-2: two sends with one fingerprint got no receipt

**How it showed.** In the first run with batches of the default size, 2 of 120,000 accepted sends ended with `two records have the fingerprint`, which the checker counts against P5. A real client reports such a send as
accepted without a receipt, until its user allows a search.

**Cause.** A manifest's entry had 4 bytes of a record's id. The desks' mailbox gets about 27,000 records of a full batch, so about one batch in twelve had such a pair.

The same 4 bytes could give a wrong answer. A sender without an acceptance looks for her fingerprint in all batches of her slot, so one lost send to a desk in 16,000 would have been called saved at the peak rate.

**Fix.** The fingerprint has 8 bytes, so a part has 22 entries in place of 32. All figures are computed.

| Entry | Full batches with a pair | Lost sends that are called saved, at worst | A quiet day's manifest | Verdict |
|---|---|---|---|---|
| Mailbox, position, 4 bytes | 1 in 12 | 1 in 16,000 | 168 kB | The bug |
| Mailbox, position, 6 bytes | 1 in 800,000 | 1 in 10^9 | 207 kB | My first fix, in acbc0d34. It considered only the missing receipt, which a search repairs. A wrong `saved` is never noticed. |
| Position and 6 bytes, since the id covers the mailbox | 1 in 84,000 | 1 in 3 * 10^8 | 168 kB | An auditor could no longer compare a manifest with the logs without reading every mailbox |
| **Mailbox, position, 8 bytes** | 1 in 5 * 10^10 | 1 in 7 * 10^13 | 244 kB | Chosen |
| Mailbox, position, 10 bytes | 1 in 3 * 10^15 | 1 in 4 * 10^18 | 269 kB | Every sender pays for it, and a sender can still collide two records of her own in 2^40 hashes |

**Cost.** At 32 kbit/s, beside a fetch, a sync adds one chunk of a manifest. A quiet day's receipt now takes up to 24 syncs there, and took 16. The test of that had the literal 16, and now has the number of chunks.

**A sender who grinds** could still collide two records of her own in 2^32 hashes, so the fingerprint also has a salt ([position-1](position-1.md)).

**The first fix broke what was stored.** It changed the entry in place. A server then failed to execute its own block log and exited at every start, receipts became invalid, and a client called a delivered note
refused. Model-run tests of the upgrade showed all three. A part now says which kind it is, and the [header's version](../../../decisions/header-version.md) says which kind a block appends.

**Tests.** `records_of_ten_full_batches_in_one_mailbox_have_distinct_fingerprints`, whose records have 10 collisions of 4 bytes. `fixtures/0dcaf61f` and the unchanged `vectors/manifest-receipt.bin` have the earlier kind.
