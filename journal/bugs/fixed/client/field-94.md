# field-94: `wipe` left the journal of a linked profile

**Found by** a model-run test that tried other projects' public bug reports on qcf.

**How it showed.** With `profile.db` as a symbolic link, the zeroed target stayed, and so did a journal beside it, with the key.

**Cause.** The wipe listed only the link's directory. SQLite resolves the link before it names the journal.

**Fix.** The wipe resolves both links, covers the files beside the target, and removes the target, the link, and a link to the emptied directory.

**Cost.** None.

**Test.** `profile::wipe::tests::linked_profile_is_wiped_with_the_journal_of_its_target`.
