# resend-302: a queued resend is sent although its original has been found saved

**How it showed.** By a model's reading. In the simulation, the note arrived twice.

**Cause.** Only the acceptance of a direct send ended the queued notes with its text.

**Fix.** Every entry does so when it becomes accepted or saved. A resend that is uploading becomes a rejected draft if its upload is lost.

**Limit.** A resend whose upload has arrived, or that a sync repeats in its open slot, still arrives twice, as its user was told.

**Test.** `resend_leaves_the_queue_once_its_original_is_found_saved`.
