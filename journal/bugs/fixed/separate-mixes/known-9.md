# known-9: one killed sender delayed a short slot by 10 s

**Found by** the promise check, which was then given an exemption, as was P6.

**How it showed.** A sender that was killed between its reservation and its upload held every receipt of its 1 s slot for 9.5 s. With 60 of 80 senders killed at random, the slowest other send took 11.4 s, and 2.4 s after the fix.

**Cause.** A reserved envelope has 10 s to arrive, since one that has left the device is never sealed again. A slot under 20 s ends sooner, and had one batch.

**Options.**

| Option | Verdict |
|---|---|
| Wait less | Any upload that stalls, as at a paused relay, would be lost |
| End reservations 10 s before every slot's end | Every local send would take over 10 s |
| Drop a reservation when its connection closes | A paused or hostile sender would still hold the slot |
| Seal a rejected envelope again | A lying entry could have a note delivered twice, and see its mailbox in two slots |
| **Release on time, and put late envelopes in a second batch** | Chosen. No sender loses anything. It had been set aside for its cover, which it needs only when an envelope does arrive late. |

**Fix.** The late batch is a slot of its own to both mixes, with one bit more in its number, so it shares their files and recovery. The exit keeps the key for it only when the first batch announces one.
It stores the hashes of the first batch's envelopes with that key, because a lying entry could otherwise put one envelope in both batches and find its record in both releases.
The exemption in P6 is gone, except for [a low pass limit of release 0.2](slot-2.md).

**Cost.** Only for slots under 20 s. A late envelope doubles the slot's cover, and waits for the slot's other late ones until its own deadline at most. It hides among cover alone, as with an entry that drops all other envelopes.
The pass limit keeps room for four covers in place of two: the lowest limit for 1 s and 2,049 mailboxes rises from 134 to 252. An unused reservation costs about ten more syncs. `Batch` has one more byte.

**Tests.** `mixes::unused_reservation_does_not_delay_a_short_slot` and `mixes::envelope_that_arrives_after_its_slot_was_released_gets_a_receipt_from_a_restarted_exit` among the end-to-end tests.
In `qcf-mix`: `tests::late_batches` and `no_slot_waits_beyond_its_end_and_only_a_paid_reservation_opens_a_late_batch`.
