# review-4: `export-network` wrote an outdated file

**Found by** a model-run test of the operator's commands. Without access to the key directory it wrote the file of epoch 0, and exited with 0.

**Cause.** An error in opening the key directory was read as the absence of changes.

**Fix.** It is an error.

**Cost.** None measured or expected.

**Test.** `export_fails_without_the_key_directory_that_holds_the_changes`.
