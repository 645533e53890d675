# resend-301: a lost follow-up cannot be sent again once its reply is deleted

**How it showed.** By a model's reading. In the simulation, queueing it failed with `UnknownId`.

**Cause.** What a follow-up needs of a deleted reply was kept only until its acceptance, and only for its first draft.

**Fix.** A deletion keeps it for every follow-up without a receipt, until that is deleted, and a resend finds it. It is now the address, the thread's
token and the reply's tag of 4 bytes, which the follow-up's own request and record have too. The reply's session key is no longer kept.

**Test.** `lost_follow_up_can_be_sent_again_after_its_reply_is_deleted`.

**What the fix missed.** A model-run attempt to break it (requeue-403) lost the resend too, which could then not be sent a third time: the lookup went back one send only. It now follows the whole chain, and the test loses three sends.
