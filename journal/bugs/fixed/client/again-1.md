# again-1: a command that waited for a wipe deleted the next profile's journal

**Found by** a model-run test of the fix for [phone-5](phone-5.md), which had caused it.

**How it showed.** A command was suspended while it waited for a wipe's lock. A new profile was created there, and a command on it was killed in a commit. Resumed, the first command deleted that journal, and the new profile was damaged at 4 of 5 kill points.

**Cause.** SQLite finds a journal by its path. The check that the file is still the same ran before SQLite's wait for the lock, and not after it.

**Fix.** qcf's own busy handler compares the file after each sleep, and ends the wait if it has changed.

**Cost.** One `stat` for each retry. A suspension in the microseconds between that check and SQLite's next attempt still has the old effect. A command that was still opening the old profile reports the new one as locked.

**Test.** `call_that_waits_for_the_lock_of_a_wiped_profile_keeps_the_journal_of_the_next` in `qcf-client`.
