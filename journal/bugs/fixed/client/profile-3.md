# profile-3: a journal that outlived its database damaged the next one

**Found by** a model-run test or review.

**How it showed.** After a killed commit, the user removed `profile.db` or replaced it with a backup. The next command rolled the old journal into the new file. `qcf wipe` left a journal without a database.

**Cause.** SQLite finds a journal by its path alone.

**Fix.** Creating a profile erases a journal without a database. Opening one compares its change counter with that of the first page in the journal: the journal's own database has the same or the next. A torn first page keeps the journal. `qcf wipe` accepts a directory that holds only such files.

**Set aside.** The inode does not tell, since `cp` keeps it. Checking the whole file without its journal would need the exclusive lock before SQLite's own recovery.

**Cost.** One failed `open` for each opened profile. A journal without the first page, or a backup of another history with the same counter, is still rolled back.

**Tests.** `tests::journal` in `qcf-profile`.
