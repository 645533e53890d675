# abandon-2: a record of an abandoned batch can appear after its sender was told `refused` (open)

**How it showed.** A [model's review](../../../measurements/mixing-reshare-review.md) found it by reading. Whoever has decrypted a slice, such as
a Byzantine combiner, can submit its records again under a later key. The client's simulation shows the wrong answer.

**Cause.** The sender reads only her own batch's manifest. A record is bound to its expiry, so it can also enter a later batch of its slot, if the
abandonment gave that slot a new key while it was open, or a later slot of its period's last hour, since those share one expiry.

**The fix to try.** In those two cases, a collection also reads these manifests, and refuses the record only if all lack it. A sync reports an
unconfirmed upload of such a slot as possibly lost instead of queueing it again. The downloads must depend only on the batch and on the public
changes, never on what a manifest holds. It costs nothing on a network that has never abandoned a key.

**Options that fail.** The ledger cannot tell such a record from a new one. Closing the slots with that expiry comes too late, since the copy
can be submitted before the abandonment.

**Test.** Two expected failures: `record_of_an_abandoned_batch_is_refused_only_if_no_later_batch_has_it` and
`unconfirmed_note_that_a_later_slot_may_deliver_does_not_return_to_the_queue`.
