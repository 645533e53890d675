# known-13-profile: a profile with mode 0644 on a read-only disk could not be listed

**Found by** a model-run review.

**How it showed.** `qcf inbox` said only "Read-only file system".

**Cause.** Opening a profile removes the permissions of other users, and passed on the bare error of `chmod`.

**Fix.** On a read-only file system the mode stays, since nothing can be added to the file. Any other failure names the file and its mode. An upgrade that cannot write says that it needs a writable disk.

**Cost.** None.

**Test.** `terminal::profile_that_others_can_read_is_listed_on_a_read_only_disk`, where a mount namespace is allowed.
