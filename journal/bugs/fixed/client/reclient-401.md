# reclient-401: the fix of desk-107 withheld a watch's messages while a batch was overdue

**Found by** a model-run attempt to break [desk-107](desk-107.md), on real processes. No release had it.

**Cause.** The watch waited until each mailbox's checked time had reached the time of the follow-up's arrival. That time stands still behind an overdue batch, and at the end of a listing's period.

**Fix.** It compares the times of the mailboxes' last fresh heads. A request is appended before its follow-up is written, so any later head has it.

**Test.** `a_watch_lists_a_follow_up_whose_request_is_in_neither_mailbox_as_a_new_request` was seen failing at a period's end without the fix.
