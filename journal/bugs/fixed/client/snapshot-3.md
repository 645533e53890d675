# snapshot-3: a signalled `send --draft` called a saved note refused

**Found by** a model-run test of the fix for [binding-5](binding-5.md), which had caused it.

**How it showed.** Under another process's write lock, a repeated send of a saved draft exited with 3 after SIGINT, and said that nothing had left the device.

**Cause.** The stopped send gave up on its claim, and only that claim would have read the draft's status.

**Fix.** The status is read before the claim. A draft that is sent, being sent or deleted gives the same error as without the lock.

**Cost.** One more read for each send. Beside a process that is stopped within its commit, that read waits for the lock's timeout of 20 s, also after a signal.

**Test.** `stopped_send_under_a_lock_does_not_call_a_sent_draft_refused` in `qcf-client`.
