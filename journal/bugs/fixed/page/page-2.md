# page-2: an older tab overwrote a draft

**Found by** a model-run test of the local page in Chromium.

**How it showed.** One keystroke, Send or a click on Inbox in an older tab erased what another tab had saved.

**Cause.** A save had no version check.

**Fix.** The form carries a hash of the text from which it started, and `save_draft_if` compares it in the transaction. On a conflict, edited text becomes a second draft. Send and Delete in an unedited form do nothing, and show the newer text. The script chains its saves, so that they do not conflict with each other.

**Set aside, and wrong guesses.** A counter in the profile would change the format, and would call equal texts a conflict.

**Cost.** Without JavaScript, a form that the browser restores after its own post can yield a second draft.

**Test.** `check_older_tab_overwrites_nothing` in `tests/browser/tabs.py`.
