# page-110: false or missing texts around the queue

**Found by** a model-run test in Chromium. Each had its cause in the text itself.

| Before | Now |
|---|---|
| The queue named `qcf sync`, which fails without the profile's options, and not Sync now | It names both, and the options |
| "Your next send skips that work", also for a long note | It says that this covers one record |
| Collect the receipt did nothing visible before it was due, or in an outage | A banner says which it is |
| A restored note ended in mid-word | Sent and the thread say that a backup holds about 300 characters |
| Sync now showed "os error 111" | It has the sentence that a send has for that outage |
| Sent entries stood under the heading "Queued" | They have a heading after any other list |

**Cost.** None. **Tests.** `page_tells_the_queue_from_sent_notes_and_says_why_a_button_has_done_nothing`, `prepared_send_ends_at_accepted` in `tabs.py`, and `restore_from_codename` in `conversation.py`.
