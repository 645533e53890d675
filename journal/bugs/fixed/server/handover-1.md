# handover-1: a read-only `roster.key` ended the server at the next handover

**Found by** a model-run test of a reshare under an unprivileged user, after `chmod 400` of the key files.

**How it showed.** The server exited with `Permission denied` at the handover and at every start, and its old share stayed. With two of four such servers, the network had no quorum.

**Cause.** The erasure opened the file for writing. Tests that run as root ignore the mode.

**Fix.** The erasure first gives the owner full access to a file or directory that lacks it. The erasures of a removed server and of an abandoned reshare use the same function.

**Cost.** None. A share that belongs to another user, or lies on a read-only mount, still cannot be erased.

**Test.** `read_only_file_in_a_read_only_directory_is_erased` in `qcf-ceremony`.
