# core-3: A second server on a locked directory waited for ever

Found by a model-run test. The second process logged one warning, and took over when the operator stopped the first.

**Cause.** The wait for the vote journal's lock, which a killed process holds until its last write ends, had no limit.

**Fix.** After 10 s the server exits with code 1 and names the directory. A predecessor that hangs longer on its disk costs a restart
by the service manager.

**Test.** `a_second_process_of_a_running_server_exits_with_the_cause` in `end_to_end/resources.rs`.
