# desk-107: a new desk's watch listed a follow-up as a new request

**Found by** a model-run test of 0dcaf61f.

**How it shows.** A request is in the address's own mailbox, and its follow-up in the desk mailbox. A watch that polls the desk mailbox first lists the follow-up with `is_follow_up` false. The inbox is corrected once the request arrives, but the watch does not list it again.

**Cause.** The two mailboxes have independent schedules, and each commit's messages are listed at once.

**Fix.** While the address has two mailboxes, a watch holds back a request that claims a thread of which the inbox has nothing earlier. It lists it once both mailboxes have been read and tried up to the time at which it appeared. A fetch's listener had the same fault, and now gets such a request with the fetch's report. No poll or download depends on that.

**Cost.** Such a request, and the later ones of its log, wait for the next poll of both mailboxes. A stranger can cause that wait, in the period of a listing.

**Wrong guess.** The request's own time seemed to be the one to wait for. The slots of a period's last hour all share one.

**Tests.** `a_watch_lists_a_follow_up_as_one_whichever_mailbox_it_polls_first` and `a_listener_gets_a_follow_up_as_one_whichever_mailbox_arrives_first` were seen failing without the fix. `a_watch_lists_a_follow_up_whose_request_is_in_neither_mailbox_as_a_new_request` shows that the wait ends.
