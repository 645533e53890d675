# rng-1: two hops from one generator state reveal the permutation

**Found by** [a model's audit](../../../measurements/mixing-audit.md), in which two hops from one seed gave 64 of 64 indexes.

**Cause.** A hop's permutation, masks and nonces came from the generator alone, which a cloned or restored virtual machine can repeat. Outputs with equal masks differ by the differences of their inputs.
By reading, the dealings had the same fault. Two proofs of a master reshare with equal seeds hide different ones, and so reveal the dealer's share.

**Fix.** `create_hedged_rng` seeds a generator with HKDF over the server's signing key, fresh randomness and the statement. It serves hops, receiver keys, both kinds of dealing and the sealing of key shares.

A hop's statement is its batch, key, attempt, index and author. Those determine its input: the ledger commits one output for each hop, every restart and handover raises the attempt, and a shuffle of an uncommitted input never leaves its author.
That also covers a machine that is cloned while it holds a prepared secret.

**A wrong guess.** The audit expected that a fix must hash the input, and so give up the two fifths of a hop that are computed in advance.

**Cost.** One HKDF for each secret.

**Not covered.** The ephemeral keys of connections, the generation of long-term keys, and an observer of the author's CPU caches.

**Tests.** `hops_from_one_generator_state_share_no_mask` and `output_depends_on_the_generator_the_key_the_label_and_the_statement`. No test repeats a generator for a dealing.
