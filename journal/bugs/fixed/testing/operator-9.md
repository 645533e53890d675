# operator-9: the verifier rejected a follow-up

**Found by** a model-run test of the operator's tools. Decrypting one gave "unknown version 1 or kind 5".

**Cause.** Its list of kinds ended at 4.

**Fix.** It has all six.

**Cost.** None measured or expected.

**Test.** `verifier_follows_a_transition_and_decrypts_a_live_record`.
