# cluster-2: after I/O errors, systemd would not restart a mix

**Found by** a model-run test with a volume that failed for 10 s.

**Cause.** The restarted mix could not read its key, and exited with 2, after which its unit does not restart it. A relay did the same, as did a server that could not read its configuration.

**Fix.** All three exit with 1 if the system fails to read a file. A missing, forbidden or invalid file still gives 2. An unreadable identity key is reported as an I/O error, and not as damage.

**Cost.** None.

**Test.** `read_error_at_a_start_exits_with_1_so_that_the_unit_restarts_the_service`.
