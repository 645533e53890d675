# operator-206: the runbook found no key to abandon while a holder was down

**Found by** a model-run test. Three of four servers lost their shares, and one of them stayed down. The batch never finished, but the key still listed two holders, and the runbook abandoned only keys with fewer.

**Cause.** A rewrite of the manual had narrowed that step. A holder leaves the list only by its own report.

**Fix.** The step again covers every key whose batches cannot finish, and names this case. No test reads it.
