# page-13: one deleted message defeated a bulk action, and paging skipped tips

**Found by** a model-run test of the local page in Chromium.

**How it showed.** A message that another tab had deleted made Delete fail for all. After five tips of the first Unread page were opened elsewhere, five others were on neither page.

**Cause.** `delete_all` acts on all ids or none, and pages were offsets into a list that had changed.

**Fix.** The page deletes those of the selected messages that still exist, in one transaction. Older and Newer name the [list that was shown](page-1.md) and an offset in it, and the page starts at the first later message that the filter still selects.

**Set aside, and wrong guesses.** The id of the last message is no cursor, since it may be the one that is deleted.

**Cost.** Pages need not start at a multiple of 50.

**Test.** `check_paging_skips_nothing` in `tests/browser/tabs.py`.
