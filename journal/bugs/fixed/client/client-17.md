# client-17: a watch listed messages before those that another process had queued

**Found by** a model-run test of a lead: two processes that drain one page queue.

**How it showed.** In the simulation, a killed fetch left a tip in the queue beside a running watch. The watch listed the tip last, and its follow-up as a stranger's request.

**Cause.** A call stores what it has decrypted from memory, and learns of another call's queued pages only in that same commit.

**Fix.** A page with messages is stored only if no other page is ahead of it in the queue. Otherwise it is queued, or stays so, and is tried again. On a full disk it is stored regardless, since it may not fit the queue.

**Set aside, and wrong guesses.** Skipping queued pages by key ([client-1](client-1.md)) was thought to have ended this lead. Checking only the pages from memory leaves those whose decryption is running.

**Cost.** Such pages are decrypted again.

**Test.** `watch_lists_no_message_before_those_that_another_process_has_queued` in `qcf-client`.
