# abandon-2: a record of an abandoned batch can appear after its sender was told `refused`

**How it showed.** A [model's review](../../../measurements/mixing-reshare-review.md) found it by reading. Whoever has decrypted a slice, such as
a Byzantine combiner, can submit its records again under a later key. The client's simulation shows the wrong answer.

**Cause.** The sender reads only her own batch's manifest. A record is bound to its expiry, so it can also enter a later batch of its slot, if the
abandonment gave that slot a new key while it was open, or a later slot of its period's last hour, since those share one expiry.

**Fix.** If the key of a submission is abandoned, a collection reads every batch of its slots, and of the later slots with their expiry. It refuses a
record only if all lack it. One that they list stays accepted, without a receipt. A sync reports an unconfirmed upload of such a slot as possibly lost
instead of queueing it again. The downloads depend only on the slots and on the public changes.

**Cost.** None on a network that has never abandoned a key. Otherwise such a collection downloads whole slots, and in a period's last hour waits for the last
one. A submission without an acceptance has no key number, so it counts as abandoned on such a network.

**Limit.** An unsalted fingerprint in a later batch does not count, since it can be forged. Only blocks with a header of version 1 have those.

**Options that fail.** The ledger cannot tell such a record from a new one. Closing the slots with that expiry comes too late, since the copy
can be submitted before the abandonment.

**Test.** `record_of_an_abandoned_batch_is_refused_only_if_no_later_batch_has_it` and
`unconfirmed_note_that_a_later_slot_may_deliver_does_not_return_to_the_queue`.
