# profile-4: a send failed where the system refuses open file description locks

**Found by** a model-run test or review.

**How it showed.** With `EINVAL` from `fcntl`, every send failed, and its note was not kept.

**Cause.** The lock that marks a running send was required inside the transaction that stores the draft. On 32-bit Android it also passed a structure with 32-bit offsets, where the kernel reads 64.

**Fix.** Android gets `flock64`. If the system still refuses, the mark is visible only in its process, as on Apple systems. Transactions, and not the mark, keep a draft from being sent twice.

**Set aside.** Classic POSIX locks end whenever SQLite closes the directory after a sync. A lock file for each send would show that a send was made.

**Cost.** Without the locks, two processes may list one message, and show a running send as a failed draft. No Android build was run.

**Tests.** `failing_lock.rs` in `qcf`'s end-to-end tests preloads a library that refuses these commands. It was seen failing when a refused lock was made an error.
