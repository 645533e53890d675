# falsematch-1: a fingerprint of 4 bytes could call a lost note saved

**Found by** a model's reading. A sender without an acceptance searches all manifests of her slot. For a desk at the peak rate, another record matched for one such sender in 16,000 (computed), and a queued note was then never sent again.

**Fix.** New manifests have [8 salted bytes](manifest-2.md). Those that are already in the logs cannot change. In them, a sender without an acceptance trusts a match only if her mailbox has 256 entries at most,
which bounds the error at 2^-24. Otherwise the outcome is unknown until she allows a search.

**Rejected.** Distrusting every unsalted match: each upload that was interrupted before the upgrade would stay unknown, although its mailbox has about 8 entries in a slot.

**Cost.** That of manifest-2.

**Test.** `unsalted_fingerprint_in_a_busy_mailbox_proves_nothing_without_an_acceptance`.
