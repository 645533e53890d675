# direct-302: a queued note is dropped unreported if its direct send is refused after a sync has resolved its upload

**How it showed.** By a model's reading of the fix of [last-204](last-204.md). In the simulation, no sync reported a queued note whose accepted direct
send was refused later.

**Cause.** The refusal could only restore a note that was still uploading. Any other had been erased at the acceptance.

**Fix.** [One sender for a text](../../../decisions/one-sender-for-a-text.md). Syncs report the entry of the direct send whenever it is no longer accepted.

**Test.** `queued_note_is_reported_if_its_accepted_direct_send_is_refused_later`.
