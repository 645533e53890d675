# phone-5: beside a running sync, a wipe failed or left rows that were not zeroed (fixed, with a limit)

**Found by** a model-run test of the clients.

**How it showed.** Of 200 wipes within 80 ms of the start of `qcf sync`, 7 failed with "No such file or directory" and left the profile intact. 22 left up to 40 kB of the unlinked file without zeros.

**Cause.** A wipe took no lock. The other process deleted the journal that the wipe had listed, or wrote its pages over the zeros.

**Fix.** A wipe holds SQLite's exclusive byte-range locks, and skips a file that has vanished. A command that has waited for it fails with "wiped", and no longer creates a new profile by opening the file again.
One that starts after the wipe creates a profile, as any first command does. In 400 further wipes none failed and every file was zeroed. One left a new profile, probably for that reason.

**Set aside.** `BEGIN EXCLUSIVE` would refuse a damaged file, and would delete a journal without overwriting it.

**Cost.** A wipe waits up to 5 s, and then goes on without the lock. It takes none on systems other than Linux and Android.

**Tests.** `wipe_waits_for_a_running_commit_and_zeroes_its_pages` and `transaction_that_never_ends_does_not_prevent_a_wipe` in `qcf-client`.

## A commit that outlasts the wait

**How it showed.** `qcf fetch` and `qcf passphrase` were stopped at each of their syncs, and continued after a wipe. In 12 of 18 cases they wrote 17 to 356 kB over the zeros.

**Fix.** A wipe that got no lock gives the removed file mode 0200, and zeroes it again. Each client keeps a descriptor of its file, and zeroes it after a call if it has that mode and no name.
A late write thus precedes the wipe's second pass or its own client's check. All 19 cases of the same test then left only zeros, and no file was zeroed after a rename or a restore.

| Set aside | Why |
|---|---|
| A wipe that waits or fails | It would leave the whole profile |
| Zero any file that has lost its name | A restore replaces a file in the same way |
| A mark in the content or the size | A commit can overwrite or truncate it |
| An ordinary descriptor | Closing it releases the SQLite locks of every client in the process. One with `O_PATH` does not |

**Cost.** One descriptor for each open profile, and one `fstat` for each call.

**Limits.** Rows stay if the process is killed between its write and its check, if it is of an earlier release, or if the file has a hard link or is on a file system without modes.
Systems other than Linux and Android have neither the lock nor the check; no build for one has been run. Pages that the commit adds to its removed journal stay in free blocks, as those of every commit's journal do.

**Tests.** `commit_that_outlasts_the_wait_of_a_wipe_leaves_no_data`, `commit_zeroes_no_file_that_was_renamed_replaced_linked_or_removed` and `closing_a_profile_keeps_the_lock_of_another_in_its_process`.

## A hard link, and other systems

The wipe now marks a file that has a hard link too. A client looks for the mark only at the end of a transaction, and ignores one that its profile had at the start, so a profile that is restored into the link later is safe.
The client uses an ordinary descriptor, which all clients of a process share and close together. That needs neither `O_PATH` nor `/proc`, so the check is compiled on every Unix; only Linux was run.
`commit_that_outlasts_the_wait_of_a_wipe_leaves_no_data_in_a_hard_link` was expected to fail, and now passes.

No fix exists for a writer that is killed between its late write and its check, is of an earlier release, or uses a file system without modes. By reading, what it leaves is sealed under a key whose salt the wipe has zeroed, unless the commit changed the passphrase.
