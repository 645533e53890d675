# circuit-1: a read-only directory of a share ended the server at the handover and at every start

**Found by.** A model-run test of reshares under an unprivileged user, on fed0e04. It is what remained of handover-1.

**How it showed.** With mode 0500 on `keys/rosters/0-*`, the server exited with "Permission denied", and the old share stayed.

**Cause.** The erasure gave the owner access only to its argument. `Attempt::erase` removes the files before it reaches their directory.

**Fix.** The erasure of an existing path gives the owner access to its parent too.

**Cost.** A read-only directory from which the server erases a file has mode 0700 afterwards.

**Test.** `erasure_of_one_file_makes_its_directory_writable`. With the fix reverted it failed: the mode stayed 0500.
