# page-10: Delete said that no reply can be read

**Found by** a model-run test of the local page in Chromium.

**How it showed.** The words still restored the deleted request and its replies.

**Cause.** One sentence served every request.

**Fix.** For a request with a backup, the box says that the codename still restores both. For any other, it speaks only of this device. The box of a refused note names its edits and a running send.

**Cost.** None.

**Test.** `ui::page_says_what_a_codename_restores_and_when_a_stale_restore_adopts_it`.
