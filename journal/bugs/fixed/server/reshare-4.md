# reshare-4: one faulty leader ends every honest server

**How it showed.** In [a model's review](../../../measurements/master-reshare-review.md), by reading. No release had it.

## Cause

A voter executes a block first, and verifies the proofs of its transactions afterwards. For `Transaction::Reshare`, those proofs include the approvals and the number of servers.
So a leader could propose a request without any approval that lists 129 servers. `Attempt::new` put their indexes into a set of 128 bits, and the shift overflowed. Release builds check overflows too.

## Fix

The rules check the number of servers, before the request changes any state. The other steps were read for the same kind of fault: the rules check each index that they use, and no step reads a dealing's content before its proof.

**Test.** `a_block_refuses_an_unapproved_request_for_too_many_servers`, which panicked in `Signers::insert`.
