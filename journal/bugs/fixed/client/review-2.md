# review-2: a cancelled change of key took effect

**Found by** a model-run review of the code, confirmed through the Python bindings.

**How it showed.** `set_profile_key` raised `Cancelled`, and afterwards only the new key opened the profile.

**Cause.** The cancellation ended the wait for a blocking job, and not the job.

**Fix.** `cancel_pending_calls` no longer applies to calls that do not use the network, so they return their result. That leaves a cancelled task or coroutine, which can return nothing.
For a change of key, dropping the call waits for the job and then restores the old key (`SecretChange`). Checking for a cancellation before the commit was set aside, since it leaves the commit itself uncovered.
A cancellation between the last poll and the app's next line is invisible to the library, as a kill is, so the documents tell an app to store the new key first.

**Cost.** Cancelling a change of key blocks the calling thread, for 0.4 s in the test.

**Tests.** `test_cancelled_passphrase_change_has_its_reported_result` in the Python tests of the bindings.
