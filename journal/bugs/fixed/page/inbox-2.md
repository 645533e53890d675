# inbox-2: a stale restore in the page adopted the codename without saying so

**Found by** a model-run test of the fixes to the page and the inbox.

**How it showed.** Without a quorum, the page said only that the search had not finished, while the profile had adopted the words.

**Cause.** Every result but a fresh one became an error text, without the rest of the report.

**Fix.** Each result that has found a request says whether the words were adopted. Write says that the profile has a codename, which also covers a tab that was closed during the restore.

**Cost.** None.

**Test.** `ui::page_says_what_a_codename_restores_and_when_a_stale_restore_adopts_it`.
