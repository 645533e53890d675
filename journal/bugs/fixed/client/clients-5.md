# clients-5: on a slow device a long note never leaves, and blocks the queue

**How it showed.** A model-run test of 0dcaf61f gave syncs half a core and a budget of 10 s. A note of four records with a backup held up
the queue for six hours, and each sync said only `work`.

**Cause.** Work expires, so two syncs at most add to it, and each dropped its unfinished solution. Nothing noticed that the first note could
never be ready.

**Fix.** The unfinished search is stored, and the next sync resumes it. Concurrent syncs may resume one search, so only the first result is
merged: its secret seals one envelope. That cannot save this note, which needs 27 s of work within 80 minutes and gets 12 s. So once six
syncs and 160 minutes have lacked the work of a note, the delay is `slow_work`, which says what to do. If another note waits behind it, it
becomes a draft that every sync reports.

**Cost.** Such a note needs a step by its user. The stored work has a new field, in profile format 6.

**Test.** `note_whose_work_never_finishes_is_reported_and_holds_up_no_other` and `search_that_two_calls_have_resumed_yields_one_solution`.

**Wrong guesses.** Letting later notes pass would keep the long one queued, but the queue promises its order.
