# app-5: a registration overflowed the stack of a Kotlin app

**Found by** the test of the Kotlin bindings, whose JVM ended with SIGSEGV. No release had the bug.

**Cause.** Two fixes met. Those of [mail-11](../mail/mail-11.md) made the registration's future larger, and that of [review-2](review-2.md) put one more
async wrapper around each call. Each wrapper holds its own copy, so UniFFI's entry point needed frames of over 1 MB on the app's thread. Python's 8 MB hid it.

**Fix.** A call's future is boxed before it is wrapped.

**Cost.** One allocation for each call.

**Test.** `kotlin_bindings_work_on_a_cluster`, which now runs with a stack of 512 kB.
