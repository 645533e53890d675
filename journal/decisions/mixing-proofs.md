# The cryptography of mixing

**Problem.** A send passed two of four separate mixes. One dead mix lost sends, and two seized ones traced them, although 13 of 40 servers may
fail. `qcf-mixnet` holds the proofs with which the servers mix instead, and `docs/reference/mixing-proofs.md` specifies them. All of this work, its tests and the
reviews named here are a model's.

The shuffle described here is that of Terelius and Wikström. [mixing-speed.md](mixing-speed.md) says why Groth's has replaced it, and has later costs.

## Designs set aside

These figures come from a study with a throwaway prototype, and were not measured again. CPU is for one row, over all 40 servers.

| Design | CPU | Why not |
|---|---|---|
| **14 proven shuffles, each verified by 14 servers** | 53 ms | Chosen |
| The same, verified by all 40 | 118 ms | One honest verifier is enough |
| 27 escrowed onion layers with XRD's aggregate shuffle | 9 ms; 20 with 13 down | Its proof still passed after a body was altered, so it needs a blame protocol that any sender can start. Servers make its cover, and could aim 252 MB a day at one mailbox. |
| 8 random servers shuffle and verify | 27 ms | All 8 are faulty in 1.7e-5 of batches, which loses 1.8 batches a year |
| 7 shuffles with 14 verifiers each | 33 ms | A static adversary traces 0.0003 of batches, and the order needs a beacon that no leader can grind. The crate does not fix the hop count, so this remains possible. |
| MPC (Blinder, Clarion) | | From memory: the first needs f < n/4, and the second aborts |
| Trap rows; fraud proofs | | Traps miss one dropped row with constant probability. A fraud proof needs an honest verifier before decryption, so 14 again. |
| A symmetric body beside a short ElGamal key | | A body cannot be rerandomized. One randomizer for 11 keys shortens a row from 22 points to 12 instead. |
| Curdleproofs | | Its README gives 2.2 ms to prove one pair of points |
| Commonware's DKG; qcf's ceremony | | The first has no ristretto255, and the second needs every server |

A review of that study broke its prototype in several ways, and each is now a rule and a test. A proof that named no author let one server take all
14 hops. Randomizers that served two inputs revealed 16,392 of 16,392 indexes in 0.2 s. A certificate that named no slice could replace another's.
One unproven check share certified invented plaintexts. A copied ephemeral key made complaints open an honest dealing. Five wrong vector lengths
caused panics, so a proof is now one byte string whose length is checked once.

The same review set aside revocation by masked keys. Its device id let a lying server revoke any device, and each request for a mask identified
its user. In a storm of 300,000 phones, direct answers would have taken 25 to 37 GB, and 2.3 cores on each of 27 servers.

## Decisions

**Any U can be encoded.** The prototype drew the IBE scalar together with u. Every source of an ephemeral would have had to change, and a reply, which
accepts one U in 16, would have paid for 16 encodings. But each U has 2^126 preimages on the curve, so the encoder can keep U and vary the component
outside G1. That takes 2.1 to 3.1 ms, needs no secret, and leaves replies and backups as they are. With the sign of y in u, it needs 16 trials
instead of 32. The price is one more step in the argument: every U must have nearly the same number of encodings.

**The embedding keeps its bias**, a statistical distance of 0.018, which the study computed to raise an advantage of 0.195 to 0.197. On paper, masking
each pair of points with a hash of both points' free bits would cut it about 80 times, for 160 decodings at the sender. It was not built.

**Voters keep commitments, not verification keys.** That is 4.9 kB for a key instead of 14 kB, or 15 instead of 45 kB at 128 servers. A slice check then
evaluates the weighted commitments at each attester, and takes 2.9 ms at a threshold of 14.

**A statement holds the plaintexts' digest, not the seed.** A voter derives the seed, and so checks that it belongs to the slice.

**An output's digest is a hash of its slices' digests**, so a server can check one slice without the rest, and no function takes unchecked rows for shares.

**Weights of batched checks are hashed, not drawn**, so that verification is deterministic. SHA-256 and SHA-512 are in Python's library, and take
under 1% of a hop.

**The shuffle's equations** were compared with those of Verificatum's Algorithm 19, as John Caron's notes "egk mixnet maths" restate them: A, B, C, D and F
are our 3, 5, 1, 2 and 4. The original papers were not available. We differ in using one randomizer for a row's 11 keys, and so one s4.

## Costs and roofline

`cargo run --release -p qcf-mixnet --example mixing_costs`: 16,384 rows, one thread, a threshold of 14. The shared EPYC host had a load of 40 to 80 on
32 cores, so the runs vary twofold. Times are in µs: the best, the median and the worst of three runs, which alternated between the backends.

The best times of the operations with AVX2 were 3.9 to encode or decode a point (E), 0.47 to encode a double (D), 10.5 for a fixed base (F), 27.4 for
any base (A) and 8.6 for a constant-time term (S). A public term of 253 bits (L) took 3.7 among 8,192 and 6.2 among 14. One of 128 bits (W) took 2.0
among 8,192 and 2.6 among 1,024.

| Step | Times for a row | Operations | Their cost | AVX2 | AVX-512 |
|---|---|---|---|---|---|
| Shuffle and prove | 14 | 17 F + 13 E + 2 D + 13 S | 342 | 337, 495, 701 | 328, 380, 532 |
| Verify a hop | 182 | 15 E + 14 L + 14 W | 138 | 133, 182, 242 | 102, 131, 147 |
| Create shares | 14 | 11 A + 11 D + W | 309 | 326, 380, 585 | 200, 225, 226 |
| Verify a share list | 14 | 11 E + 12 W | 74 | 77, 91, 184 | 75, 88, 100 |
| Combine | 1 | 154 L + 11 E | 996 | 1,010, 1,320, 1,460 | 574, 579, 832 |
| Attest | 14 | 11 E + 12 W | 74 | 76, 94, 106 | 61, 69, 132 |
| Decode a row | 14 | 12 E | 47 | 46, 50, 75 | 49, 50, 65 |
| Decode its record | 14 | On BLS12-381 | | 44, 65, 79 | 46, 47, 115 |
| **Sum of the best, and of the medians** | | | | **38 ms, 51 ms** | **30 ms, 36 ms** |

So the code is at the cost of its group operations, and a gain must come from fewer or faster ones. The sum assumes that an attester holds its input
decoded. If none does, add 182 × 46 µs, or 8 ms. A run with 330,000 rows on 4 threads peaked at 1.7 GB.

What each measure gains, computed from the operations above:

| Measure | Gain for a row |
|---|---|
| Weights of 128 bits | 23 of 161 µs in verifying a hop |
| The chain's equations as one sum | About 30 µs in verifying a hop |
| Encoding doubles in batches | 38 of 347 µs in shares, and 7 µs in proving. Output rows cannot use it, since nobody knows their halves. |
| One multiplication for a whole proof | A loss of 22 µs, because the input's scalars grow to 253 bits. Not used. |
| The AVX-512 backend, measured | 22 to 28% of the sum. It needs `--cfg curve25519_dalek_backend="avx512"` on x86-64, and is not enabled. |

A voter needs 80 µs for an envelope, 1.1 ms for a dealing and 0.7 ms for a complaint. Verifying envelopes together saved a sixth at best, since
decoding 13 points dominates. The meter charges 1.1 to 2.9 times these medians.

## Wrong guesses

- The first benchmark combined the shares of 14 consecutive servers in 769 µs. Their Lagrange coefficients are small integers. Random servers take a third longer or more.
- We removed or weakened 23 checks, and two of these changes failed no attack test: hashing neither the responses into the chain's weights, nor the shares into
  theirs. Both are real breaks. The tests had chosen their errors without looking at the weights, and now do look.
- A duplicated row does not isolate equation 2, because equation 4 refuses it too. Only altered responses test that equation alone.
