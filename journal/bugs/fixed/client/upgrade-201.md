# upgrade-201: a sync trusts an unsalted fingerprint in a busy mailbox

**How it showed.** A model-run test of the fix of falsematch-1 upgraded a profile with an interrupted upload. The sync called the note accepted,
by a match that `outbox --collect` did not trust. No release had it in this form.

**Cause.** A manifest's search gave one result for two cases: the record is listed at an unknown position, and it may not be listed at all.

**Fix.** The second case is `ManifestMatch::Uncertain`. The entry becomes Unknown, is not sent again, and every sync reports it.

**Cost.** Such a note has usually arrived, and only a search shows that.

**Test.** `sync_trusts_no_unsalted_fingerprint_in_a_busy_mailbox`.
