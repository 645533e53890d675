# third-4: a locked profile counted as a watch's blocked output

**Found by** a model-run test or review.

**How it showed.** A message was printed while another process held the write lock, and Ctrl-C followed. The watch exited with 1 and "the output is blocked".

**Cause.** The timeout for the output covered the whole printer thread, with its write that confirms a message.

**Fix.** A confirmation waits half a second for the lock, and is then [deferred](../../../decisions/profile-locks.md). Only a write to the output itself [can time out](third-8.md).

**Set aside.** Skipping the confirmation would list the message twice.

**Cost.** None.

**Tests.** `stopped_text_watch_does_not_take_a_locked_profile_for_a_blocked_output` in `end_to_end`, and `confirmation_during_a_lock_keeps_the_message_from_the_next_fetch` in `qcf-client`.
