# reshare-3: the export of a valid batch failed its audit after a repair

**Found by.** A model's review, by listing everything that keeps a key set across a repair.

**Cause.** The audit cache took a batch's key set at its first hop. A repair replaces the verification keys at any time before the decryption, so the export paired the check shares with the wrong ones.
Any server can request a repair, so one liar could make honest batches look invalid to an auditor.

**Fix.** Each step of the batch updates the key set. A server that has lagged past the whole decryption refuses the export, because it verifies the first slice.

**Test.** `the_export_of_a_batch_has_the_sharing_that_decrypted_it_after_a_repair_between_its_hops` was seen failing. The refusal has no test.
