# rejected-1: a note leaves the queue, and only one sync says so

**How it showed.** A model-run test of 0dcaf61f killed a sync after it had rejected a late reply. No later sync named the cause.

**Cause.** The rejection existed only in that sync's result, which a kill, a failed read or an unread timer loses.

**Fix.** The cause is stored with the draft. Every sync, the outbox and the page show it until the draft is edited, queued, sent or deleted.
Queueing also refuses a note whose deadline has passed by the stored agreed time.

**Cost.** An app sees one rejection in several results.

**Test.** `every_sync_reports_a_rejected_note_until_the_user_acts`.
