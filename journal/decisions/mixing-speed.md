# The speed of mixing

**Problem.** A row took 65 ms of CPU over 40 servers, against a goal of 25. The first batch of peak size, 81,500 rows on machines with 4 cores, took 45 to 50 s for each hop, and so 11 minutes
against a goal of 6. Its servers were only 25 to 45% busy. So there were two problems: the CPU time of a row, and a hop that mostly waits. All of this work is a model's.
[docs/performance.md](../../docs/performance.md#mixing) has the current figures.

## The roofline

A multiplication or squaring in the field of 2^255 - 19 is one M. Decoding or encoding a point is about 280 M, and an addition or a doubling about 8. Pippenger's method in curve25519-dalek has windows of
8 bits at most, so a public term of b bits is b / 8 additions. A secret term is 71.

| Step | Times for a row | Operations, with Groth's proof | Thousand M in all | ms, measured |
|---|---|---|---|---|
| Shuffle and prove | 14 | 12 fixed bases, 12 encodings, 17 secret terms | 263 | 6.2 |
| Verify a hop: decode | 182 | 12 decodings | 612 | 11.1 |
| Verify a hop: equations | 182 | 12 terms of 128 bits, 12 of 159, 1 of 253 | 684 | 12.8 |
| The first input, if it is cover | 14 | 24 square roots | 94 | 1.8 |
| Create shares | 14 | 11 multiplications | 406 | 5.0 |
| Decode a slice, verify a list, attest | 14 | 34 decodings, 24 terms of 128 bits | 178 | 3.6 |
| Combine | 1 | 11 sums of 14 terms | 87 | 1.5 |
| Decode the record | 14 | On BLS12-381 | | 0.9 |
| **Sum** | | | **2,324** | **43** |

The times are of `mixing_costs` on an idle AMD EPYC without AVX-512. That is 18 ns for each M. Its processor counters were not available, so cycles follow from an assumed 3 GHz: about 55 for each M.

| Limit, computed | Cycles for each M | A row |
|---|---|---|
| The library's operations, as measured one by one | 55 | 43 ms: the code adds under 5% to them |
| Four limbs of 64 bits at the multiplier's full rate | About 20 | 16 ms |
| Eight independent points in AVX-512 IFMA | About 10 | 8 ms |

Both lower limits need field arithmetic of our own, since the library hides its field and its coordinates. qcf writes no primitive, so **the goal of 25 ms is missed**, and that is what stands in the way.

## CPU time

Each figure is the median of three alternating runs on that EPYC, unless it names the Xeon. That is an Emerald Rapids with AVX-512 at a load of 50 on 32 cores, where only the best of 21 runs means anything.

| Change | Its own gain |
|---|---|
| **Groth's proof** in place of Terelius and Wikström's (bd3b4a96) | Verifying 186 to 132 µs, and proving 485 to 445: 10.4 ms a row. A proof has 84 bytes a row instead of 160. |
| **One codegen unit for the curve's crate** | A multiplication 33 to 29.5 µs, and shares 408 to 358: 0.7 ms a row. On the Xeon with AVX-512, 38 to 25.5 µs. |
| **A slice is decoded once** for its shares and its attestation | 14 times 61 µs: 0.85 ms a row, computed |
| **AVX-512, selected at run time** | Nothing on this EPYC. On the Xeon a public term of 128 bits fell from 2.8 to 2.05 µs, a secret one from 13.4 to 10.5, and a multiplication from 37 to 25.5: about 6 ms a row, computed. |
| All but AVX-512 | 55.6 to 43.2 ms |

Terelius and Wikström's proof has three points for each row, and multiplies each output point by a response of 253 bits. Groth's has no point for each row, and its responses are a weight plus a mask, without a
factor of the challenge. Masks that hide statistically would need about 211 bits. Rejecting an attempt whose sum leaves a range hides perfectly with 159, and repeats one hop in 26,000 at the peak.

| Not used | Numbers | Why |
|---|---|---|
| Fat link-time optimization | On the Xeon, a secret term 10.5 to 6.4 µs: about 1.2 ms a row | It links some 600 crates in one thread, for 3%. Thin optimization gained nothing. |
| `-C target-cpu=native` | 43.2 to 41.5 ms. On the Xeon, a public term 2.05 to 1.55 µs. | The executable stops running on older processors. Operators can set it. |
| Sending each square root with its point | Would save about 9 ms | The library builds no point from coordinates, and a hop would grow from 468 to 852 bytes a row. |
| Merging the columns with random weights | A loss | Merging a row's points costs as much as a term of 128 bits for each, or makes the scalars 253 bits long. |
| Wider windows on the library's point addition | 24.5 additions in place of 36.5 for a pair of points | That addition takes 200 to 400 ns outside the vector code, and 120 to 135 inside. |
| Each hop doubles its output, so that it is encoded in a batch | 0.5 ms, computed | The plaintexts would depend on the number of hops. |
| Share holders apply their Lagrange coefficient | 1.2 ms, computed | One late holder changes the set, and all 14 lists must be made again. |
| Only 27 designated servers check each envelope | A third of 0.5 ms for each server, computed | It is sound, since any quorum has 14 of them. But liars could fill the others' pools with envelopes that nobody has checked. |

### Seven hops

`mixing_costs` sums the measured steps for 7 hops to **28.1 ms**, against 43.2. It still misses 25 ms without AVX-512, and was not run on servers. It is not a small switch. Without a
beacon that no leader can grind, 13 liars choose a batch in which they are the first seven authors, and blocks take hops from any author in any order today. So it needs a threshold signature after each batch closes, and a ledger rule that counts skipped
authors. It also weakens P9 from a certainty to a probability, and only against an adversary who chooses its servers in advance.

### One proof for all hops

Groth's masked weights can be the next author's weights. The sums over the intermediate outputs then cancel, and 14 attesters read only the first input and the last output. That computes to about 23 ms a row, and a
thirteenth of the hops' traffic. It was not built, for three reasons. The weights follow the last output, so each author acts twice, and one that withholds its second message voids all later hops. Thirteen liars can therefore
force more work than today, and servers must be sized for that case. An author would also shuffle rows that nobody has verified, so a liar before it can tag a row, and a liar after it can guess where to remove the tag. And it would be a construction of our own
at the centre of P9.

## The time of a hop

At the peak a hop has 82,000 rows and 38 MB. These times are computed for 4 cores from the measured costs, and from the servers' limit of 48 MiB a second.

| Phase | Before | Now | What changed |
|---|---|---|---|
| The author's work without the input | 4.3 s | 0 | The next author does it during the hop before |
| The author's work on the input | 5.6 s | 4.3 s | Groth's proof, whose other commitments need no input |
| Transfer | 11.5 s | About 2 s | Stripes: the author uploads once, and not 13 times |
| Verification | 3.8 s, on the slowest of 13 | 2.7 s, on the next author | It shuffles what it has verified, without waiting for the others |
| Sync, signatures and the block | About 1 s | 0 | They overlap with that shuffle |
| **Sum** | **26 s** | **9 s** | |

The first full run took twice the computed 26 s, because some machines lost half of their time to their hosts, and every hop waited for the slowest of 14. In the simulation an author uploads 100% of its hop in place of 300%, and 166% beside faulty holders.

The expected duration of a row fell from 1 ms to 0.35, so a stalling author now costs a peak batch 44 s and not 124. A hop is late at half its timeout, and the first hop never is. With the old rule of 1.5 times the median, every first author
would have been penalized for not being prepared, and would have pushed the real stallers out of the list.

Decrypting ahead waited for the end of a batch's slot, so it never applied at the peak, where ten batches share a slot. It now does. That gain is not measured.

Not built: sending the output while its proof is computed, which would hide about 2.5 s more, and asking spare attesters from the start, which costs 8% of the verification for each.

A hop uses all cores. With 81,920 rows on 4 threads, proving took 111 µs a row against 445 on one, and verifying 34.7 against 132.

### Runs on real processes

`benchmarks/mixing.py` ran once for each row, at c1397ed1 on the EPYC with 32 cores. It then assumed one batch, so these runs give no CPU time for a row, and no time for a hop.

| Servers | Load | Result |
|---|---|---|
| 13; 40 | 100 sends, with 8,196; 16,388 rows of cover in each batch | No violation. Delivery took 44 / 53 s; 95 / 122 s at p50 / p99. |
| 40 | The same with 65,540 rows of cover | Stopped after 230 s, with 26 of the 32 cores busy |
| 13 with one thread; 7 with two | 1,000; 2,500 sends a second | **The lab exited with 1, and its cause was not kept.** On the Xeon at a load near 400, 614 of 9,000 sends at 300 a second got no acceptance. |

So it is not known whether late attesters cause repeated work near saturation, and 2,000 sends a second are computed and not measured.

## Comparison with other code

**Speed.** `strand` 0.3.0 (commit 8dfe69d) shuffles ciphertexts of 30 bytes with the proof of Terelius and Wikström. In one process on the loaded Xeon, both with AVX2, it took 446 to 491 µs of CPU time to shuffle and prove one, and 474 to 502 to verify
it without decoding. qcf took 579 to 615 and 182 to 202 for 330 bytes. For the same bytes that is 9 and 27 times as fast, if `strand` shuffles 11 ciphertexts. It has no wide rows, which explains much of that.

**Equations.** The papers of Groth, of Terelius and Wikström and of Haenni et al., and Verificatum's specification, were available only as abstracts or not at all. The former proof's five equations and its responses agree with `strand`'s `shuffler.rs`.

The present proof was written from memory of Groth's paper, and then compared with the classes `GrothSKC` and `GrothVSSHE` of LibTMCG, whose comments quote the paper's formulas. The prover of the shuffle of known content agrees term by term, and so does the verifier's
outer part: the commitment λ·P - D + com(f), the values λ·i + u_i, and the equation of the ciphertexts. A second model, which did not write the code, then compared the whole prover and verifier with it, and found that they agree. We differ in these points:

- D and E_c have the opposite sign, the offset x is folded into the factors, and indexes count from 0.
- A row has 12 points with one randomizer.
- LibTMCG checks that each f_i is from 2^ℓ to the group's order, and we check no range. Our prover rejects its own attempts instead, which is what hides the permutation.
- LibTMCG lengthens the weights for a non-interactive proof. Ours keep 128 bits, so an author needs about 2^128 attempts.
- Our transcript chains the statement and every field.

## Wrong guesses

- I expected AVX-512 to speed up every operation. With the default 16 codegen units its multiplication was no faster than that of AVX2, because its doubling was not inlined.
- Setting the backend through `[env]` in Cargo's configuration would have rebuilt nothing else, but it makes the library's build fail on other architectures. `rustflags` can depend on the target. `cargo install --git` does not read the repository's file.
- The first runs of `benchmarks/mixing.py` showed 162 ms a row. Its slot had 5 s, a client takes a later slot in the last 3 s, and the script assumed one batch. It now counts them.

## Two later changes

**Small operations run on fewer threads** (333d98c2): one below 25 ms of work, and four below 250 ms. With slots of 1 s, a profile showed idle threads that spun and woke each other for about an eighth of the mixing threads' time, on a busy machine.
On an idle one the gain was larger. In `benchmarks/registration.py --servers 22 --rate 1 --sends 50 --duration-s 8` on a 32-core EPYC, the busiest server took 0.25, 0.26 and 0.27 core, against 0.39, 0.42 and 0.44. Acceptances took as long.
The delivery time was not recorded. A server of 4 cores should gain little, since it has few idle threads.

**Holders of stripes get 2 round trips in place of 10, once one has been late** (644b92cc). An attester of 19 servers whose five holders all withheld asked the author for its last stripe after 1.59 s instead of 2.34 s, in the simulation.
For 12 withholders at 82,000 rows, 4.7 s become 3.1 s by computation. A penalty was not built, because an attester cannot tell a withholder from an honest holder to which a faulty author has sent nothing.
