# admin-2: a bad sector in `roster.key` ended the server at every start

**Found by** a model-run test of the operator's tools. It could not reach the reshare that repairs it.

**Cause.** Only a bad checksum counted as damage.

**Fix.** A read that fails with a media error counts as damage too, so the server follows without voting and keeps the file. An erasure writes whole pages, which needs no read.

**Cost.** None measured or expected.

**Test.** `share_on_a_bad_sector_counts_as_damaged`.
