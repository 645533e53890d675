# page-104: "Sent a queued note" stands under a note that waits

**How it showed.** A model-run test of the page at 0dcaf61f pressed Sync now, queued another note and opened Sent.

**Cause.** The result of the last sync was kept as text, without a time, until the next.

**Fix.** It has its time, and is shown only while the queue is what it was after that sync.

**Cost.** None.

**Test.** `sync_result_says_nothing_of_a_later_note` in Chromium.
