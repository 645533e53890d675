# operator4-5: a waiting join gave a second consent

**Found by** a model-run test of the operator's tools. Operators joined an earlier reshare again while their joins of a later one waited. They abandoned the earlier one, and the later one handed over.

**Cause.** A join withdrew the other consents only before its ceremony.

**Fix.** It does so again before it stores its own.

**Cost.** The join that completes last has the consent, so an operator who falls back must stop the waiting one.

**Test.** `join_that_completes_last_leaves_the_only_consent`, seen to fail without the fix.
