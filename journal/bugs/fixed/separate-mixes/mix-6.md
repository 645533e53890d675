# mix-6: an interrupted file was not overwritten

**Found by** a model-run test of the mixes. Half of a release stayed in the freed blocks after a restart.

**Cause.** The store only unlinks its temporary files.

**Fix.** The mix overwrites them, at its start and after a failed write.

**Cost.** None measured or expected.

**Test.** `file_of_an_interrupted_write_is_overwritten_before_its_removal`.
