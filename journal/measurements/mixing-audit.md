# A model's review of the mixing proofs, and a second implementation

This review is a model's. It does not replace one by an outside cryptographer.

## The problem

One author wrote `docs/reference/mixing-proofs.md`, `qcf-mixnet` and its vectors, so an error in all three would pass every test.
The derived cover, the encoding of U and the slice check have no published proof either.

## The second implementation

`verifier/mixing/` was written from the page and the vector files, before its author read any of the Rust code. On its first run, every
digest, proof and equation agreed. It failed only on the JSON name of a record's U, which the page did not give.

| Choice | Taken | Not taken |
|---|---|---|
| ristretto255 | `rbcl`, which bundles libsodium, and so shares nothing with curve25519-dalek | `pysodium` needs a system library too. A Python group would be our own primitive. |
| Equation 5 | Each row alone | The weighted sum, whose mistakes it would then share with qcf |
| File format | That of the vector, with optional lists for several submissions and slices | A new format, which nothing would produce |

The vector has 5 rows and one slice. So qcf also produced one larger batch, which is not kept: 7 servers, t = 3, 600 envelopes, 500 cover
rows and two slices. The verifier accepted it, with all 1,100 records, in 19 s on one core of a heavily loaded machine. No kept test audits
a batch of two slices.

The page had no wrong byte or formula. These gaps are now closed:

- It did not say that a batch needs t hops by distinct authors, or that its contexts must agree with each other and with the DKG's.
- It did not name the JSON fields of `records`. The vector's receiver secret of the absent server is unused, so no verifier can check it.
- It did not define a row's opening, which receipts use.
- It implied that DDH and random oracles suffice for ElGamal with a Schnorr proof. The known proofs also need the generic or the algebraic
  group model. That is from memory of the literature.
- It did not say what a repeated random generator does to a shuffle.

## The review

It covered `qcf-mixnet`, `qcf_crypto::uniform_point`, the envelopes, transactions, slots, acceptances and receipts of `qcf-protocol`, and
the server's rules and jobs that call them. **It found no way to forge a proof, and no way for f servers to decrypt or trace a row.**

### The shuffle

The five equations are those of `check_proof` in `sequentech/strand` (8dfe69d), with equation 4 for each of 12 columns. Neither the paper nor the
CHVote specification was read. The weights cover all that strand's do (input, output, commitments and a label), and the key too. The challenge
covers their seed, the chain and every announcement. qcf differs in two ways: its weights have 128 bits, and it sums the chain's equations
with weights that depend on the whole proof, including the responses. Each adds an error of at most N / 2^128.

### Suspicions that were tested

The first four were one-off experiments, and are not kept.

| Suspicion | Result |
|---|---|
| The batched compression of shares inverts a zero if a row's first point is the identity, and so panics or spoils its chunk | Wrong. A slice with one such row among others, a slice of only that row, and a shuffle of three of them all decrypt correctly. |
| A generator that repeats its state reveals the permutation | **Confirmed:** two hops from one seed gave 64 of 64 indexes. See below. |
| The bias of the embedding is larger than the page says | Wrong. For 100 values of 30 bytes, the number of points had a mean of 4,086 and a standard deviation of 58. The page's figures are 4,096 and 55. |
| The bytes u of a real row differ from cover in a feature that the existing tests omit | None found, in 600 real and 500 cover rows. See the table below. |
| The verifier omits an equation, or accepts too few hops or shares | Wrong. `verifier/test_mixing.py` keeps these tests. |

| Feature | Chi-square | Degrees of freedom |
|---|---|---|
| Sign | 5.7 | 1 |
| Multiple of p | 3.8 | 4 |
| Offset | 3.4 | 4 |
| Component of order 3 | 0.1 | 2 |
| Component of order 11, by x | 59.1 | 60 |
| Top four bits of the selector | 17.4 | 15 |
| Whether x + 1 is on the curve | 0.1 | 1 |
| Whether the value before the start is on the curve | 2.3 | 1 |

The sign has p = 0.017, and one of eight features is that low in 13% of trials. This sample finds only large differences, and it had no control.
A first version took the component of order 3 by its x, which is always 0, and so measured nothing.

The repeated generator is documented and not fixed. A server seeds each hop from the operating system, immediately before it runs, so only a
clone of a virtual machine that also repeats the kernel's generator is affected. Hashing the input's digest into the seed would close it, but
would rule out computing `ShuffleSecret` before the input is known, which is two fifths of a hop.

### What was only read

- **Weights.** Those of a share list follow its shares, those of a slice check follow the plaintexts, and those of `verify_each` follow every
  challenge and response. No prover knows them before its values are fixed.
- **Decryption oracles.** A server gives shares only after the last committed hop, and only for a slice index that exists. An attester computes
  R* itself. The proof of r keeps cover rows and re-encrypted rows out of later batches.
- **Replay.** `HopContext` lacks the attempt, so a proof from before a restart still verifies. The author's signature covers the attempt, so no
  block takes it.
- **Cover.** A batch's index never repeats within a slot, and a restart keeps the cover. A change of layout cannot reach an open slot, so a
  selector keeps its mailbox.
- **U.** Backups and replies draw a new U. A reply's U satisfies a hint, but that is a hash with a secret of the request.
- **DKG.** Only the constant terms have proofs of knowledge. The other coefficients are bound by the quorum of `Ready` statements, of which at
  least t are from honest servers whose shares match.
- **Timing.** Every multiplication by a secret uses the constant-time functions. The page lists the exceptions. No timing was measured.
- **Receipts.** A receipt shows which envelope held its record, and a sender can swap the positions of two of her own records that have
  one fingerprint. `docs/reference/sending.md` states both.

## Not done

There were no [fuzz targets](../decisions/fuzzing.md#the-verifiers) for the mixing messages then. The verifier does not read receipts of version 3, and no command exports a running network's batch.
