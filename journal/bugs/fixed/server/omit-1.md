# omit-1: leaders that omitted envelopes delayed only the answers to notes

**Found by** [a model's review](../../../measurements/sync-review.md). The hold of [sync-3](sync-3.md) covered 2 s, and left [sync-6](sync-6.md).

**Cause.** A server answered a note only once a block had taken it.

**Fix.** It answers at the time that the upload names, with the acceptance or without.

**Wrong guess.** That this suffices. An unaccepted note needs the manifests in the next sync, and padding did not. So an upload is confirmed only if no envelope that its server had at the release is still waiting.

**Cost and limit.** Such leaders make all syncs that waited at that server download manifests. That leaves [omit-2](../../open/server/omit-2.md). See [scheduled-upload](../../../decisions/scheduled-upload.md).

**Test.** `leaders_that_omit_envelopes_for_longer_than_the_hold_delay_no_answer`, in the simulation, which was an expected failure. It now compares the verdicts too.
