# watch-2: the checks before a wipe passed a reply that had ended unknown

**Found by** a model-run test of the fix for [source-1](source-1.md).

**Cause.** A final entry counted only with an open request, which a reply lacks.

**Fix.** Every reply that is neither saved nor refused counts.

**Cost.** `qcf codename` exits with 4 until such a reply is resolved or deleted.

**Test.** `reply_that_ends_unknown_stays_unconfirmed` in `qcf-client`.
