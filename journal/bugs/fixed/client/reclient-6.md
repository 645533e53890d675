# reclient-6: Ctrl-C ended a watch with "the output is blocked" while its profile was locked

**Found by** a model-run test on f62022d. It was a regression of the fix for [client4-6](client4-6.md).

**How it showed.** With a poll's report queued and another process's lock held for 8 s, `qcf watch --json` exited with 1 and without its messages.

**Cause.** The printer reads the profile for each poll, and that wait counted against the 5 s for a blocked output.

**Fix.** The 5 s start after a running read has ended, and a stopped watch's printer starts no other.

**Cost.** A stop may wait for the lock, as the final summary does anyway. Reports that are printed after the stop use the devices as last read.

**Test.** `stopped_watch_does_not_take_a_locked_profile_for_a_blocked_output`, which failed without the fix.
