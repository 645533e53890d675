# copy-2: a snapshot, or a backup of 0dcaf61f, sends its queued note again

**How it showed.** The first case follows from the fix of [copy-1](../../fixed/client/copy-1.md). A model-run test of that fix showed the second,
as queue-202: the reporter got the note twice.

**Cause.** A profile recognizes a copy by the identity of its file and by a counter in the file's extended attributes. These copies lack both signs:

- a snapshot of the file system or of a virtual machine, which restores both;
- a backup that overwrites the file and its extended attributes, as `rsync -X --inplace` did in queue-208, or on a file system without them;
- where files have no creation time, a backup that is restored with its extended attributes to the same inode;
- a backup that 0dcaf61f wrote, which has recorded no identity, and is restored as a new file.

If the copy also has stored work that is still valid, its envelope repeats a secret.

**What was tried.** A restored snapshot is the state that the original had, in which the note must be sent, so no local rule can tell them apart.
Rejecting the notes of every profile of 0dcaf61f would stop those of each original at the upgrade. The servers or the recipient would have to
remember each note, and copy-1 has the cost of both.

**Test.** `snapshot_of_the_file_system_sends_nothing` is expected to fail.
