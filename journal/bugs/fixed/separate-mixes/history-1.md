# history-1: a read error was answered as an absent receipt

**Found by** a model-run test of the core under disk faults. While the entry's volume was offline, a delivered request became `unknown` for good.

**Cause.** The store reads an unreadable block as zeros, which suits a server that repairs from its peers. The mix took that for a damaged row, and a damaged row for no answer.

**Fix.** After a failed read the mix syncs the file, which fails on an offline volume and ends the process, and then reads again. A search that has met a damaged row and found nothing tells the sender to ask again.

**Cost.** None measured or expected.

**Test.** `unreadable_answer_is_never_called_absent`.
