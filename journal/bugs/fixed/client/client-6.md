# client-6: a first tip was labeled a follow-up, and its follow-up a new request

**Found by** a model-run test of the client.

**How it showed.** A device that fetched two periods at once lost a race in 8 to 20 of 30 tries, and stored both labels for good.

**Cause.** The next period's pages could overtake the last ones of the period before, and the label went to whichever request arrived second.

**Fix.** Two parts, since a label that is corrected later has already been printed. The assembler reports no page of a period before the earlier ones are complete. And the label follows the position in the mailbox (`profile/follow_ups.rs`):
a thread's first request, recognized by its own token, is never a follow-up, and a request that arrives late proves those after it. The upgrade to format version 5 corrects stored labels.

**Cost.** Pages of the next period wait in memory, 8 MB at most, and are lost with the download if the earlier period never completes.

**Tests.** `tests::thread_order::listener_and_inbox_get_a_request_before_its_follow_up_of_the_next_period` and `follow_up_that_is_stored_before_its_request_is_proven_by_it` in `qcf-client`.
