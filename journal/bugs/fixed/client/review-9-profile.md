# review-9-profile: a new profile's directory was not synced, and a failed thread start disabled the bindings

**Found by** a model-run review of the code, by reading.

**How it showed.** Neither was seen in use. A power loss could remove a new profile with its directory. One failure to start a thread made every later call of an app fail.

**Cause.** Only the file's own directory was synced. Tokio panics if it cannot start a thread, which poisoned the `LazyLock` of the runtime; rayon's global pool, which large inboxes used, also remembers a failure.

**Fix.** Each directory that the creation adds is synced with its parent. The next call starts the runtime again, and a large read has a pool of its own.

**Cost.** One sync for each new directory, and a pool for each read of 64 blocks or more.

**Tests.** `test_call_succeeds_after_one_that_could_start_no_thread` in the Python tests of the bindings. The sync and the pool have no test.
