# third-8: `qcf watch --json` with a blocked standard output ignored SIGTERM and SIGINT

**Found by** a model-run test or review.

**How it showed.** Standard output was a full pipe. After a signal the watch stopped fetching, but ran until SIGKILL.

**Cause.** Only the watch's printer thread had a timeout. The final report of every command was written without one, while the signal handlers stayed installed.

**Fix.** Every line for standard output or standard error is written in chunks, each after a `poll`. After a handled signal, a stream that takes nothing for 5 s fails the write. The watch's own timeout is gone.

**Set aside.** A thread that ends the process 5 s after the signal would cut off a slow reader, and lose the exit code of a send.

**Cost.** One `poll` for each 4 KiB. A terminal that accepts only part of a chunk can still block. Progress lines and logs are written as before.

**Tests.** `json_watch_with_a_blocked_output_ends_after_a_signal` in `end_to_end`.
