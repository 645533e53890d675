# mail-14: codes that were pasted in an outage were lost

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** Two codes were pasted without a quorum. The command said to run it again, and then had neither.

**Cause.** `register` read its source only after the first checkpoint. The page and the bindings stored codes themselves, and the command
did not.

**Fix.** `register` reads its source from the start, and stores each batch.

**Cost.** One more write for each batch.

**Test.** `codes_that_are_pasted_in_an_outage_are_kept`.
