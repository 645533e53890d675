# wipe-1: the page's Wipe skipped its second question at any read error

**Found by** a model-run test of the page, beside [browser-9](browser-9.md).

**How it showed.** With a Profile tab open, `qcf passphrase` and a refused `qcf send` left a draft. The tab's Wipe destroyed it without a warning.

**Cause.** So that a damaged profile can be wiped, a failed count of the pending text was read as none.

**Fix.** After a read error, Wipe shows the error, says that the profile may hold unsent text, and asks again. A profile that is gone needs no question.

**Cost.** One more click to wipe a damaged profile from the page.

**Test.** `wipe_asks_again_if_the_page_cannot_read_the_profile`, end to end.
