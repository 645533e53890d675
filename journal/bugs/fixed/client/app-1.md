# app-1: after a failed sync, a command reported a failure for a change that had taken effect

**Found by** a model-run test of the client that failed single syncs.

**How it showed.** `qcf passphrase` exited with 1 and only the new passphrase worked. `qcf send` exited with 1, and the next `qcf outbox` delivered the note.

**Cause.** SQLite commits by removing the journal, and then syncs the directory. A failure of that sync was taken for a rollback.

**Fix.** That error now means committed. A second commit repeats the sync, since a bare sync after a failed one can succeed without a write. If that fails too, a change of key is undone, a send marks its entry as refused, and any other error says that the change has taken effect.

The same test saw one transient read error reported as damage. That is [client-19](client-19.md).

**Cost.** None on a healthy disk.

**Tests.** `failing_sync::command_that_fails_has_changed_no_passphrase_and_sends_nothing` in the end-to-end tests.
