# signer-4: a `votes/network-id` of over 1 MiB stopped every start

**Found by** a model-run test of damaged key files.

**Cause.** A key file over the size limit gave an I/O error, and only a damaged one is ignored and written again.

**Fix.** Any such key file but the identity key counts as damaged.

**Cost.** None.

**Test.** `file_over_the_size_limit_is_damaged_and_a_write_replaces_it` in `qcf-ceremony`, seen to fail without the fix.
