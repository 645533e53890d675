# operator-105: an interrupted `export-batch` leaves the batch's envelopes on the server

**Found by** a model-run test.

**Cause.** The command removed its files only when it returned, and the server only at the next request.

**Fix.** The command holds a lock on its request. Every second, the server deletes the files of each export whose lock is free, which covers every way in which the command can end.

**Test.** `files_of_an_export_last_as_long_as_its_command`.
