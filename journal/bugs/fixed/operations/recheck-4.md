# recheck-4: symbolic links in the key directory defeated an erasure

**Found by** a model-run test of the fix for [circuit-1](../server/circuit-1.md).

**How it showed.** If `rosters` was a link to a read-only directory, the server exited at a handover and at every start. If `roster.key` was a link, its target kept the old share.

**Cause.** The erasure followed no link.

**Fix.** It makes a linked parent writable. `DurableFile::erase` overwrites and removes the regular file that a key file links to. Two cases follow no link, since they could destroy something else:
an entry whose name is not that of a key file, for which `server check` fails, and a `roster.key` whose roster version is not that of its directory, which is a copied link.

**Not chosen.** Refusing a linked key file at the start. It would stop a server that ran before the upgrade, and leave the share where it is.

**Cost.** An erasure reads `roster.key` once more.

**Tests.** `erasure_overwrites_the_target_of_a_linked_file`, which was an expected failure, `linked_share_is_erased_with_its_roster_and_not_through_a_copied_link` and `erasure_of_a_directory_follows_no_link`.
