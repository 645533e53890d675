# mixing-1: two faulty authors could make an honest server exit

**Found by.** A model's adversarial reading of the mixer.

**How it showed.** Two calls of `BlobStore::save_output` for one output failed with `AlreadyExists`. The mixer treats every storage error as fatal, so the server exits.

**Cause.** An output's file is named by its hop and digest, and written through one temporary name. Two faulty authors that share their randomizers prove the same
output for one hop. Once both have a turn, an attester runs both jobs, and a small batch is verified faster than the first file is synced. One author can do the same by
replacing its job, since an aborted job's write continues. A late write for an earlier hop also renamed the file back to that hop.

**Fix.** One lock covers writing an output and removing a damaged one. A file only moves to a later hop.

**Options not chosen.** A name for each author would keep several files for one digest, and the same author could still race with itself.

**Cost.** One server's outputs are written one at a time. They are verified one at a time anyway.

**Test.** `concurrent_saves_of_one_output_succeed_and_keep_it_for_the_latest_hop`, which failed before. It uses threads, because the simulation runs each blocking task to its end.
The whole attack was not run on real processes.
