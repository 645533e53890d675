# A review of Groth's shuffle, prepared hops, endorsed blocks and the changed tests

A model that had not written the code read it at 4a866d13. No cryptographer has checked this. Unless a line names a test, it rests on reading alone. The review found
one bug, [stripe-1](../bugs/fixed/mixing/stripe-1.md), and no fault in the proof.

## The shuffle

The paper itself was not available. The reference was the verifier of libTMCG (`GrothSKC` and `GrothVSSHE`), which implements ePrint 2005/246. The prover was checked by
algebra against that verifier, and `verifier/mixing/shuffle.py` against the Rust verifier. No proof was exchanged with another implementation.

All four equations and the order of the messages agree. These are the differences:

| qcf | libTMCG | Effect |
|---|---|---|
| Indexes from 0; D and E_c have the opposite sign; x is subtracted inside the commitment | Indexes from 1; x is subtracted from the responses | None |
| λ and x come from one seed | x comes later | None: the prover sends nothing between them |
| Each challenge hashes the statement and all earlier fields | The inner challenges hash less | Stronger |
| λ, x, v and w are whole scalars | They are short | Stronger |
| w is a hash of the whole proof | It is random | One more hash that a forger must hit, with 2^-252 |
| The verifier checks no range of f_i; the prover discards attempts | The verifier refuses a small f_i | The soundness argument needs no range in one group of prime order. A kept f_i is exactly uniform. |
| 12 columns share one Z, and each has its own equation | One ElGamal pair | Z drops out of each key's equation, so columns cannot cancel |

Points and scalars must be canonical, and 20 bytes cannot exceed the order. The generators have their own label. An identity in a proof helps no forger, and v = 0 is refused.
`from_bytes` fixes every field's length, and the row counts are compared before any indexing, so no input for a panic was found. Secrets reach only the constant-time
multiplications. The permutation indexes memory, which the docs say.

## Prepared hops

`ShuffleSecret::shuffle` consumes the secret, and the secret leaves its table before that. A prepared shuffle leaves the server only if its input is the committed one.
A change of the roster raises the attempt, which is part of the table's key, so no proof with an old index is signed. Evidence needs the author's signature on the digests of the whole
output and proof, so a stripe blames nobody. A holder's index beyond the roster counts as not connected.

These costs remain. They are calculated, and not measured:

- k holders that attest and withhold their stripes delay each hop by ceil(k / 4) timeouts of at least 10 round trips. That is about 4.7 s for 12 of them at 82,000 rows. They get no penalty, and stay the preferred attesters. The later waits have [since been shortened](../decisions/mixing-speed.md#two-later-changes).
- A faulty author can give the next author one valid output and commit another. That author then starts anew, and may be penalized as late, so that the first round of turns skips it.
- A decryption keeps each slice that it has decoded, at 1,920 bytes a row, and five batches are decrypted at once. The limit on shuffled rows does not cover that.

## Endorsed blocks (4c785836)

A vote counts only from its signer's own connection, for the engine's epoch, and for that view and digest. A restarted engine inherits votes only within its epoch. A block other than an
epoch's repeated last one is valid in one view alone, and that one was notarized before. So of f + 1 counted votes one is honest, and the first honest voter or leader has verified every proof.
The case `InvalidWork` of `no_honest_server_votes_for_a_block_that_breaks_a_rule` has exactly f such votes.

A transaction's id covers its proofs, so unverified gossip cannot replace a payload of an honest proposal. Rebuilt blocks feed no mempool, which takes only verified candidates.

## Changed tests

| Change | Verdict |
|---|---|
| fc5c9093, the faulty dealer | As strict. No assertion changed, and the dealer withholds more. |
| `links.rs`: a send's deadline went from 34 to 137 s, and from 147 to 247 s on the slowest link; the outbox's from 13 to 24 s, and from 91 to 144 s | Longer, since a send now waits the documented 2 minutes. The runs take 130, 206, 24 and 142 s, so one more step would still fail each. The outbox now needs the servers. |
| `relay_that_withholds_the_epoch_of_a_receipt_only_delays_it` | Deleted with the mixes, although it applies to a manifest too. It is restored for the outbox, and passes. |
| `invalid_work_ends_the_verification_...` | Weaker, as the product is: 18 verifications instead of 2 |
| `a_compact_block_holds_the_quotas_of_any_roster` | Deleted, and no longer true: 40 quotas are 160 records, and a block takes 128. The builder's test checks that limit. |
| `send_does_not_exit_with_0_unless_its_backup_has_a_receipt_too` | Weaker: a unit test replaces a run of the program |
| `send_without_receipt` of the end-to-end tests | Weaker: it edits the profile, and no longer checks that a send without a receipt exits with 4 |
| `network_before_its_upgrade_refuses_at_once_...`, in 6a11993a | Weaker: a time limit replaces the count of one call |

The other edits rename, or remove what concerned only the mixes. The tests in `qcf-mix` were not read, and the other deleted ones mostly by name.

Four checks have since been added: the exit code of a waiting send that is accepted and gets no receipt, that of `qcf codename` while a backup is not accepted, the mark that precedes a repeated upload, and the
intervals at which a sync schedules a late manifest. A saved request whose backup has no receipt still has only its unit test, since both are now one submission.
