# handle-1: a command that overlapped a wipe reported a disk error

**Found by** a model-run test of the fix for [phone-5](phone-5.md), once, and then repeated by stopping a command before SQLite opened the file.

**How it showed.** `qcf inbox` said "unable to open database file", and a commit said "disk I/O error".

**Cause.** Only damage and a lock's timeout were checked against a removal of the file.

**Fix.** Any failure to open a profile that has vanished meanwhile, and any I/O error of SQLite on one, says that it was wiped, moved or replaced. The exit code stays 1.

**Cost.** None.

**Test.** `commit_that_outlasts_the_wait_of_a_wipe_leaves_no_data` in `qcf-client` covers the commit. The opening was checked only on real processes, before and after.
