# core-4: the verifier accepted altered transitions

**Found by** a model-run test of the servers. A receipt whose transitions were removed or repeated was valid there, and invalid in qcf.

**Cause.** The verifier added the receipt's transitions to those of the network file. Both programs also accepted transitions after the receipt's epoch.

**Fix.** Both require exactly one transition for each epoch up to the receipt's, in order.

**Cost.** None measured or expected.

**Test.** `test_receipts_with_other_transitions_are_refused` and `a_receipt_file_with_a_transition_after_its_epoch_does_not_verify`.
