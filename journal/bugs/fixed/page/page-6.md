# page-6: deleting a reply destroyed the follow-up to it

**Found by** a model-run test of the local page in Chromium.

**How it showed.** The draft was erased and a running send cancelled, and the box named neither.

**Cause.** A follow-up names the reply that it answers, and a deletion took every draft that names a deleted message.

**Fix.** Only the drafts that answer a deleted request go with it. The boxes say what goes and what stays, for both kinds.

**Cost.** A kept draft cannot be sent as a follow-up, since its reply is gone; its text can be copied.

**Test.** `deleting_a_received_reply_keeps_the_follow_up_draft_and_the_running_send`, and `check_deleted_reply_leaves_its_follow_up` in `tests/browser/tabs.py`.
