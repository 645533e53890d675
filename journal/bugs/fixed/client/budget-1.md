# budget-1: a sync overran its time budget while another process held the profile

**Found by** a model-run test or review.

**How it showed.** The call waited up to 20 s for each of its transactions, and then failed.

**Cause.** The budget bounded only the downloads and the start of decryptions.

**Fix.** The whole call is abandoned 2 s after its budget, and returns a stale report. Its writes stop waiting for the lock, and [reads wait for none](../../../decisions/profile-locks.md).

**Set aside.** A deadline in each wait would miss a stalled disk, and every wait that is added later.

**Cost.** A last commit that needs over 2 s leaves its messages to the next call. Opening the profile and storing a new proxy precede the budget.

**Tests.** `fetch_and_sync_end_at_their_budget_while_the_profile_is_locked` in `qcf-client`.
