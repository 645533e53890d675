# mixing-3: a gossiped transaction could be verified against the earlier roster's key

**Found by.** A model's adversarial reading. It was not reproduced.

**Cause.** A gossiped transaction got its proof context on arrival, and was verified when its peer's budget allowed. If the roster changed and generated a key meanwhile, an envelope
for the old key passed, and was marked as verified in the new epoch. Voters skip the proofs of what their mempool holds. A block could so accept an envelope that decrypts to noise.

**Fix.** The context is attached again when the verification starts.

**Cost.** One more check of the rules for each gossiped transaction, without any proof.

**Test.** `a_queued_transaction_is_verified_against_the_state_at_the_end_of_its_wait` queues a transaction with a wrong context. No simulation reproduces the bug: a liar gossiped 48 and 128 submissions of 4 envelopes to rosters of 16 and 40, just as the change was proposed, and no block took one. The likely reason is that its
budget delays them by 1.4 s at most among 40 servers (computed), while the new key took 2.0 s. That test could not fail and took 50 s, so it was not kept.
