# client-1: an interrupted and repeated restore left the profile stale for ever

**Found by** a model-run test of the client, which interrupted `qcf restore` while pages were queued.

**How it showed.** Every later fetch was stale with about 13,000 untried records and an empty page queue. Keys were never erased again.

**Cause.** The second restore reset the cursors. `enqueue_page` then replaced a queued page and counted its records a second time. A renewal resets the archive's cursors in the same way.

**Fix.** `enqueue_page` subtracts the page that it replaces. The upgrade to format version 5 counts the queue again, which heals a stuck profile.
Setting the count to 0 whenever the table is empty was suggested and set aside: it would read a hidden page as absent.

A lead of the same test was that two processes on one queue skip pages by count, and so can store them out of order. A commit now skips by key.

**Cost.** One lookup for each queued page.

**Tests.** `tests::damage::page_that_is_queued_twice_is_counted_once` and `profile::tests::upgrade_from_version_4_counts_the_page_queue_again` in `qcf-client`.
