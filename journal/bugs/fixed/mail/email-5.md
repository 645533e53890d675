# email-5: after a mistyped address, codes that were pasted in an outage were dropped

**Found by** a model-run test of the fixes to registration.

**Cause.** The fix of [proof-7](proof-7.md) resumes a suspended attempt only with a fresh checkpoint, and codes were offered only to the current one.

**Fix.** They are offered to every stored attempt. Their tag selects the right one.

**Cost.** None.

**Test.** `codes_that_are_stored_offline_after_a_mistyped_address_are_kept` in `qcf-server`.
