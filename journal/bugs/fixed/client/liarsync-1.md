# liarsync-1: a server that refused only notes made the client upload again

**Found by** a model's review, and shown by a model-run test of 0dcaf61f. Beside one liar of 4, a passive proxy saw a second upload in 17 of 96 syncs with a note, and in none of 96 with padding.

**Cause.** The client took a note to another server after a false answer, and closed its connection a fixed time after the answer.

**Fix.** It uploads once, closes at a time that it has fixed before, and verifies the answer afterwards. A refused note waits for later syncs, which costs two of them. See [scheduled-upload](../../../decisions/scheduled-upload.md).

**What it left.** The next sync resolves that note, which is [liarsync-2](../../open/client/liarsync-2.md).

**Test.** `no_answer_changes_the_calls_of_a_sync_or_its_end`. The audit has this observer.
