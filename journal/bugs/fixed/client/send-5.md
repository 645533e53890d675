# send-5: a send failed on a disk without syncs, and the next command delivered it

**Found by** a model-run test of the fix for [app-1](app-1.md).

**How it showed.** Every sync failed from the end of the envelope's commit on. `qcf send` exited with 1, and `qcf sync` uploaded the note.

**Cause.** The commit that refuses the entry needs a sync too, and its failure was ignored. The earlier test failed only the syncs of directories.

**Fix.** The call reads the entry again. Unless it is refused, the outcome is unknown, with its id.

**Set aside.** Going on with the upload: a power loss could then turn a delivered note back into a draft. A change of passphrase that cannot be undone still succeeds, since only the new one opens the profile.

**Cost.** None on a healthy disk.

**Test.** `failing_sync::command_that_fails_has_changed_no_passphrase_and_sends_nothing`.
