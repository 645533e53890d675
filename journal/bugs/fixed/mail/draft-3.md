# draft-3: mail that filled an intake's thread stalled that server's lookups for `RedeemEmail`

**Found by** a model-run test of the fix for [letter-3](letter-3.md).

**How it showed.** With 120 connections replaying a costly mail to each of two intakes of four, a registration under an uncached key took 6.9 s, against 1.1 s without them, on a busy host.

**Cause.** Both threads shared a resolver, whose background tasks run on the runtime of its first lookup. With that runtime stopped, a lookup from the other one timed out.

**Fix.** Each thread has its own resolver. The same registration then took 1.3 s, in one run.

**Cost.** Two caches, so an intake looks a key up twice in its time to live.

**Test.** `lookup_for_a_claim_does_not_need_the_runtime_of_the_intake` in `qcf-server`.
