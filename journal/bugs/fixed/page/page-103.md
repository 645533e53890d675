# page-103: a cancellation destroys another tab's text

**How it showed.** A model-run test of the page at 0dcaf61f queued a draft in one tab and typed in another. The first still said Queued, and
its button deleted the newer text.

**Cause.** That form posted no version, the page never refreshed, and an edit left the queue without a trace.

**Fix.** The form posts its version, and the page follows the state of the note. The profile stores that an edit has taken the note out of
the queue, and both tabs and `qcf outbox` say so.

**Cost.** An open page of a queued note reads the profile every 2 s.

**Test.** `cancel_keeps_the_edit_of_another_tab` in Chromium.
