# copy-1: a restored profile sends a queued note again, with the same secret

**How it showed.** A model's review found it by reading, and a model-run test of 0dcaf61f showed it: the reporter got the note twice.

**Cause.** A copy has the queue and the stored work, and nothing told it from the original.

**Fix.** The profile stores the creation time and the inode of its file, and a counter. Each sync raises the counter, and after that commit
writes it into the name of an extended attribute of the file. A copy has another creation time, and a backup that overwrites the file has a
lower counter. Either erases the stored work, and turns the queued notes into drafts that every sync reports. Notes that are queued later
leave as usual.

| Option | Verdict |
|---|---|
| The servers refuse a tag that they have seen | They would keep each tag for as long as a backup can be old, and it links the attempts of one note |
| The recipient drops a repeat | A record has no room for an id, and the copy could not read her reply to the first |
| A second file as the witness | A profile is one file, which users restore by itself |
| **The file's own identity** | Chosen. It needs no request and no new message |

**Cost.** A profile that is moved to another file system asks for its queued notes to be queued again. A snapshot of a whole file system or
virtual machine is not recognized, nor an overwritten file where there are no extended attributes: such a copy has no state that differs
from the original.

[copy-2](../../open/client/copy-2.md) records those cases.

**Test.** `copy_of_a_profile_uses_neither_the_queue_nor_the_work_of_the_original`. The model test of the [queue
state](../../../decisions/queue-state.md) overwrites the file with a backup.
