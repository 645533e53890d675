# mix-13: `qcf mix --counts` failed on a subdirectory of `counts/`

**Found by** a model-run test of reports from other projects.

**Cause.** It opened every entry of the directory as a table. It also failed if the running mix removed the oldest day meanwhile.

**Fix.** It reads only the names that the mix reads, and skips a file that is gone.

**Cost.** None.

**Test.** `counts_are_read_beside_other_files_and_a_day_that_was_just_removed` in `qcf-mix`.
