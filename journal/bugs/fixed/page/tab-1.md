# tab-1: reply drafts of two tabs replaced each other at a reload

**How it showed.** Two tabs of one message both showed the newer draft after a reload. Once one was sent, the other filled the form as if there had been no reply.

**Cause.** The message's URL named no draft, so the page took the last one.

**Fix.** The editor's script adds its draft's id to the URL. A new tab continues a draft only if it is the single one and the message is unanswered, and otherwise lists the drafts. A draft for an answered message carries a warning.

**Not chosen.** The browser's session storage would put the note on disk outside the profile. Deleting the other drafts at a send would lose text.

**Cost.** One more read for each page. **Test.** `each_tab_keeps_its_reply` in `tabs.py`; it was not run without the fix.
