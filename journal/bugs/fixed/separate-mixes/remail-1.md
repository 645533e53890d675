# remail-1: transient `stat` errors at a mix's start lost accepted sends

**Found by** a model-run test of core4-1's fix, which failed the first four `statx` and `opendir` calls on the data directory with EIO.

**How it showed.** After a change of the slot length, the entry started under the founding's parameters and erased an open slot. The accepted send ended `unknown`.

**Cause.** The start took any error of those calls for absence, so the directory counted as new.

**Fix.** Only `NotFound` means absent. After another error the mix reads the copies anyway, or fetches its configurations.

**Cost.** A mix whose data directory is inaccessible logs the cause, and exits only after that fetch.

**Test.** `path_that_cannot_be_examined_is_not_absent` in `qcf-mix`. It was seen failing without the fix.
