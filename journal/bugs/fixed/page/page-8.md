# page-8: Reply and Delete acted on another message than the one above them

**Found by** a model-run test of the local page in Chromium.

**How it showed.** In a thread that was opened at its first tip, the box under the follow-up answered the first tip.

**Cause.** The forms came after the whole thread, and nothing marked the opened message.

**Fix.** The forms come directly below the opened message, which has a border. Later entries follow under a heading, with their unread mark and a link.

**Cost.** None.

**Test.** `check_forms_follow_the_opened_message` in `tests/browser/tabs.py`.
