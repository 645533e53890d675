# thread-2: the page promised a follow-up that could not work

**Found by** a model-run test.

**How it showed.** After a source had deleted her request, the page still offered a form under its reply, and the send then failed. The form also said that the recipient sees the same source, which is false once the recipient has deleted the thread's requests.

**Cause.** The page did not ask the library whether the reply could be answered, and neither deletion named this consequence.

**Fix.** The page uses `is_unanswerable_reply`, the check of the send itself. `Profile::list_deletion_warnings` derives both warnings from what the deletion would leave, and each interface shows them. The form's text states its condition.

**Not chosen.** Keeping the token after a deletion would keep follow-ups working, but a deletion must leave nothing that links a device to a thread.

**Test.** `deletion_says_that_it_ends_follow_ups_and_the_page_then_offers_none` in `qcf`'s end-to-end tests was seen failing without the fix.
