# desk-108: after a withdrawn listing in a period's last hour, a follow-up stayed a new request

**Found by** a model-run test of 0dcaf61f.

**How it showed.** The request was in the desk mailbox, and its follow-up in the address's own. The follow-up had `is_follow_up` false, and `qcf thread` listed it first.

**Cause.** The records of a period's last hour share one time, and the mailbox's number broke the tie.

**Fix.** At equal times in two logs, the request from whose secret the thread's token follows is first. Nobody else has that token before she has read it. The mark of a follow-up, the check for forgeable ones and the thread's order all use this rule.

**Limit.** Two follow-ups of that hour in different logs are still ordered by their mailboxes, and a message that 0dcaf61f has stored keeps its mark.

**Test.** `a_follow_up_in_the_last_hour_follows_its_request_across_a_withdrawal`.
