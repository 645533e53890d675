# core-106: a server that resumes from a long pause panics if no process id is free

**How it showed.** In a model-run test, a server with `RLIMIT_NPROC` 1 exited with `OS can't spawn worker thread` after a pause of 12 s.

**Cause.** A task every 2 s kept one blocking thread of tokio alive. A pause outlasts the keep-alive of 10 s, and tokio panics if it has no blocking thread and cannot start one.

**Fix.** One blocking thread of each runtime stays busy, and so never expires. The consensus library has no setting for the keep-alive.

**Cost.** Two threads. After such a pause, work on the disk waits until a process id is free.

**Test.** `one_blocking_thread_outlasts_a_pause`.
