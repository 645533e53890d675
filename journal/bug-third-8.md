# third-8: `qcf watch --json` with a blocked standard output ignores SIGTERM and SIGINT (open)

**Found by** a model-run test of the fix for [client-5](bug-client-5.md), on bb1d39d. 95351c0 has it too.

**How it shows.** Standard output is a full pipe. After a signal the watch stops fetching, but runs until SIGKILL. The next fetch lists its messages, so nothing is lost.

**Cause**, by reading. `OUTPUT_TIMEOUT` covers only the printer thread. The final JSON object is written after `run` has returned, without a timeout, and the signal handlers stay installed.

**Why it is open.** No fix was tried before the release. That write is shared by every command.

**Test.** `json_watch_with_a_blocked_output_ends_after_a_signal` is expected to fail.
