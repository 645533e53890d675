# core-101: a server exits if it cannot start its mixing threads

**How it showed.** In a model-run test of 0dcaf61f, with `RLIMIT_NPROC` at 1 during a server's first batch.

**Cause.** The mixing pools start at their first use, and the error ended the mixer and the process.

**Fix.** While a pool cannot start, the operation runs on the global pool, which the server starts at once. The next operation tries again.

**Cost.** Such an operation has a niceness of 5 in place of 10, and shares its threads with registrations.

**Tests.** The script exited with 1 before the fix and with 0 after it. `an_operation_runs_although_no_thread_can_start` covers the fallback.
