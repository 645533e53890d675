# phone-5: beside a running sync, a wipe failed or left rows that were not zeroed

**Found by** a model-run test of the clients.

**How it showed.** Of 200 wipes within 80 ms of the start of `qcf sync`, 7 failed with "No such file or directory" and left the profile intact. 22 left up to 40 kB of the unlinked file without zeros.

**Cause.** A wipe took no lock. The other process deleted the journal that the wipe had listed, or wrote its pages over the zeros.

**Fix.** A wipe holds SQLite's exclusive byte-range locks, and skips a file that has vanished. A command that has waited for it fails with "wiped", and no longer creates a new profile by opening the file again.
One that starts after the wipe creates a profile, as any first command does. In 400 further wipes none failed and every file was zeroed. One left a new profile, probably for that reason.

**Set aside.** `BEGIN EXCLUSIVE` would refuse a damaged file, and would delete a journal without overwriting it.

**Cost.** A wipe waits up to 5 s, and then goes on without the lock. It takes none on systems other than Linux and Android. There, and beside a process that is stopped in a commit, rows can still be written over the zeros.

**Tests.** `wipe_waits_for_a_running_commit_and_zeroes_its_pages` and `transaction_that_never_ends_does_not_prevent_a_wipe` in `qcf-client`.

**Open.** A commit that outlasts the wipe's wait still writes over the zeros. A wipe that waited or failed instead would leave the whole profile.
`commit_that_outlasts_the_wait_of_a_wipe_leaves_no_data` is expected to fail.
