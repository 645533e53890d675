# manifest-1: a forged fingerprint showed whether a source had written to a mailbox

**Found by.** A model's review, by asking which of the client's requests depend on what a manifest lists.

**Cause.** A sender without an acceptance searched every batch of her slot. A listed record made her ask for the acceptance again, but two matching entries were ambiguous, which is final. Her relay
can withhold the acceptance, and can fill her batch, which is then appended while the slot is still open. For each record of that batch in one mailbox, 2^32 hashes give another with the same fingerprint,
which goes into the slot's next batch. She then stopped asking exactly if she had written to that mailbox. The estimate of 1 in 10^8 for an ambiguous entry had assumed that nobody aims at a record.

**Fix.** Only the first batch that lists the fingerprint counts. A record is unknown to everyone else until its batch has closed, and every earlier batch has closed by then.

**Set aside.** Asking again after an ambiguous entry too. The adversary would still choose her final status, and with it whether her backup counts as saved and whether she searches her mailbox.

**Test.** `forged_fingerprint_in_a_later_batch_changes_neither_the_requests_nor_the_outcome`. Its servers write the colliding entry directly, without the 2^32 hashes. It was seen failing: the status was `Unresolvable`, where the control asks again.
