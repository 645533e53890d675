# tools-311: the end of a revocation's entry warned a registering owner of an intruder

**Found by** a model-run test on real processes, with periods of 120 s.

**Cause.** A claim names its address's generation. The client took every change of that for a new revocation, but the generation also ends with its entry.

**Fix.** That case has its own error, which says that an earlier revocation has expired.

**Limit.** The codes of that one registration still end with the generation that they name, so the owner needs new mails. That happens once for each revocation, if a registration is unfinished at the end of that period.

**Test.** `only_another_generation_is_reported_as_a_revocation` was seen failing without the fix.
