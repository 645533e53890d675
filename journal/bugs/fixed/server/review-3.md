# review-3: One failed thread start disabled registration until a restart

Found by a model-run review, and shown with a process limit during a server's first registration.

**Cause.** Rayon starts its global pool at the first use. If a thread cannot start then, every later use panics, here in request tasks
that nobody watched. The server stayed `active`. A mix had the same fault in its first release.

**Fix.** Servers and mixes start the pool before anything else, and exit if that fails (`qcf_server::daemon`).

**Cost.** One thread for each core from the start, also on a server that never registers anyone.

**Test.** A process limit does not bind root, so `a_server_and_a_mix_start_their_thread_pool_at_once` in
`end_to_end/resources.rs` counts the threads of a new process.
