# page-105: a second tab sends a note twice

**How it showed.** A model-run test of the page at 0dcaf61f sent a text from a second tab while the first did its work.

**Cause.** The question about a repeat looked at outbox entries, and not at a draft that is being sent.

**Fix.** It looks at both, in the order in which a send passes them. The command line asks the same on a terminal.

**Cost.** None.

**Test.** `second_tab_asks_while_the_note_is_being_sent` in Chromium.
