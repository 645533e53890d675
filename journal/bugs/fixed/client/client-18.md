# client-18: a send that an app cancelled at once left no draft

**Found by** a model-run test of the Python bindings.

**How it showed.** After `task.cancel()` or `cancel_pending_calls()` just after the call, the note was nowhere.

**Cause.** The task could be aborted before its first poll, or during the check of the proxy that preceded the draft's commit.

**Fix.** `Client::claim_draft` does both in one blocking transaction. The bindings run it in the task's first poll, and no cancellation skips that poll.

**Set aside, and wrong guesses.** Starting the commit on another thread would let the app list the drafts before it. A Python task that is cancelled before it starts never reaches the library.

**Cost.** Such a cancellation blocks for one commit.

**Test.** `test_send_that_is_cancelled_at_once_leaves_a_draft` in the Python tests of the bindings.
