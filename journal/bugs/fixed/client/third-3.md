# third-3: more drafts came with a command that cannot send them

**Found by** a model-run test of the fix for [reclient-3](reclient-3.md), on c309305.

**How it showed.** A follow-up to a deleted request, or a reply to a notice, was kept with the advice `qcf send --draft ID`, which always failed. `qcf outbox` gave that advice for reclient-3's draft too.

**Cause.** The error checked only that the answered message exists, and the outbox checked nothing.

**Fix.** Both ask `Profile::is_unanswerable_reply`, which applies the send's own check.

**Cost.** One more read of the profile for each listed draft. The check has no network time, so it does not cover a request that is over 30 days old.

**Test.** `kept_reply_to_a_notice_and_follow_up_to_a_deleted_request_are_not_offered_for_sending`, which failed without the fix.
