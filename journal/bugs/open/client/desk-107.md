# desk-107: a new desk's watch can list a follow-up as a new request

**Found by** a model-run test of 0dcaf61f.

**How it shows.** A request is in the address's own mailbox, and its follow-up in the desk mailbox. A watch that polls the desk mailbox first lists the follow-up with `is_follow_up` false. The inbox is corrected once the request arrives, but the watch does not list it again.

**Cause.** The two mailboxes have independent schedules, and each commit's messages are listed at once.

**No fix has been tried.** A watch could hold back a request that claims an unknown thread until the address's other mailbox has been checked. Its polls must not depend on that.

**Test.** `a_watch_lists_a_follow_up_as_one_whichever_mailbox_it_polls_first` is expected to fail.
