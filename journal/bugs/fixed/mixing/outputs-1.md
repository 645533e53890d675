# outputs-1: removing `data/mixing` ends a running server at its next batch

**How it showed.** Once, in a model-run test.

**Cause.** The server created the directory only at its start, and a failure to save a hop's output is fatal.

**Fix.** Each save first opens the directory again if its path names another or none. The lost outputs count as damaged, and peers supply them.

**Cost.** Two `stat` calls for each attested hop.

**Test.** `output_is_saved_after_the_directory_was_removed`.
