# operator-14: a second founding with used key directories never made a block

**Found by** a model-run test of the operator's tools. The ceremony completed, and every server stayed `recovering` in the old network's view.

**Cause.** The vote journal is named by epoch alone, so the engine replayed the old network's certificates.

**Fix.** A founding, and `server check` before it, refuse a key directory that has a vote journal or transitions and no files of this founding.

**Cost.** None measured or expected.

**Test.** `key_directory_that_has_served_one_network_founds_no_other`.
