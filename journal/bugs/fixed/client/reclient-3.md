# reclient-3: a kept reply to a deleted request came with a command that cannot send it

**Found by** a model-run test of the fix for [stored-1](stored-1.md), on f62022d.

**How it showed.** A request was deleted while a reply to it was typed. The text was kept, and the advised `qcf send --draft ID` failed each time.

**Cause.** The advice did not check that the message still exists.

**Fix.** It then says that the draft cannot be sent. The text stays, since it was typed after the deletion and is nowhere else. Two outdated sentences of the manual are corrected.

**Cost.** None.

**Test.** `kept_reply_to_a_deleted_request_is_not_offered_for_sending`, which failed without the fix.
