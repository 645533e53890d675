# mixing-2: each liar could cost an attester a verification and a file in every turn

**Found by.** A model's adversarial reading of the mixer, and then `FaultyAuthor` with `AbandonedHops`.

**How it showed.** One faulty author kept offering new valid hops and committed none. After 18 turns, an attester stored 20 outputs for that hop.

**Cause.** A peer could replace its job once in each turn, and candidates are kept until the hop is committed. Peers' jobs also precede a server's own work, and the
cost of a turn's jobs is not below its length. By the meter's prices, 13 liars cost 2.3 ms a row in each turn of a hop and 3.1 ms in one of the decryption, and a turn lasts
1.5 ms a row at least. So a server with one or two free cores might never start its own hop or slice. That starvation is computed, and was not reproduced.

**Fix.** The wait before a job is replaced doubles each time. In t turns, a peer gets about log2(t) + 1 jobs for each hop or slice.

**Options not chosen.** One job for each author would exclude an honest one that restarts or has a slow link. Deleting a replaced candidate breaks the attestation's promise
if its certificate is still on its way. Running own work first lets every author delay the attestations that the others wait for.

**Cost.** An honest peer whose job has failed k times waits up to 2^(k-1) turns for the next attempt at that server.

**Test.** `the_hops_of_one_author_that_a_server_verifies_and_stores_grow_logarithmically_with_the_turns`, which failed before.
