# recheck-4: symbolic links in the key directory defeated an erasure (in part open)

**Found by** a model-run test of the fix for [circuit-1](bug-circuit-1.md).

**How it showed.** If `rosters` was a link to a read-only directory, the server exited at a handover and at every start. If `roster.key` was a link, its target kept the old share. `server check` passed both.

**Cause.** The erasure follows no link.

**Fix.** It makes a linked parent writable. `server check` fails for a linked key file.

**Cost.** None.

**What remains.** The target of a linked key file is not overwritten. Following the link was not tried, since it could destroy a file outside the key directory, or the current share through a copied link.

**Tests.** `linked_directory_is_made_writable_and_a_linked_file_fails_the_check`, seen to fail without the fix. `erasure_overwrites_the_target_of_a_linked_file` is expected to fail.
