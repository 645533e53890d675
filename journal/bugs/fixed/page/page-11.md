# page-11: a refusal was invisible outside the Sending page

**Found by** a model-run test of the local page in Chromium.

**How it showed.** Sent kept saying Being sent, and after a reload "Nothing has been sent". After a restart, nothing said that a send had failed.

**Cause.** A send that is refused before its upload has no outbox entry, and its cause was only in memory. Sent did not update itself for a draft.

**Fix.** The transaction that starts a send also stores the id of its draft, until it has a record or is deleted. Such a draft without a running send is listed under Sent as not sent, and its form says so. Sent updates itself while a draft is being sent.

**Set aside, and wrong guesses.** Storing the refusal would miss a killed send, and cost a write.

**Cost.** One small row in a new table, `started_send`. The cause itself does not outlast a restart, and drafts that failed under an earlier release have no mark.

**Test.** `ui::refused_send_is_listed_under_sent_also_after_a_restart`.
