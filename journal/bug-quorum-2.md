# quorum-2: A transient read error left a server without its intact share

Found by a model-run test that failed the reads of `roster.key` with EIO for 3 s, while a change of a parameter applied. The server stayed `recovering` until it was restarted.

**Cause.** An unreadable key file counts as damaged, and each epoch reads the keys once, even if the roster is the same.

**Fix.** An epoch with the same roster keeps the keys that are in memory. The log says that a restart may read them.

**What remains.** A read error at a start or at a handover still costs the server's votes until a restart or the next epoch. No fix was tried: a server without keys runs its engine on a journal of its own, and the signing fence would have to start again from the real one.

**Cost.** None.

**Tests.** `a_change_of_the_parameters_needs_no_read_of_the_roster_keys`, and, expected to fail, `a_server_votes_once_the_roster_keys_that_its_start_could_not_read_are_readable`.
