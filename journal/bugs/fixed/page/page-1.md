# page-1: Select all deleted tips that the page had not listed

**Found by** a model-run test of the local page in Chromium.

**How it showed.** "Delete 2 messages?" deleted three, after another tab had marked one unread.

**Cause.** The form carried the newest id, and each post applied the filter again.

**Fix.** The process keeps the ids of each list that it has shown, and the form names the list. The confirmation names a list of exactly the messages that it counts.

**Set aside, and wrong guesses.** A hidden field for each id exceeds the form limit at 63,000 messages. A hash of the list could only refuse, also after one harmless deletion.

**Cost.** Up to 64 MB for 256 lists. A form whose list has been evicted does nothing, and says so. Each view of the inbox copies its ids.

**Test.** `check_select_all_covers_what_was_listed` in `tests/browser/tabs.py`.
