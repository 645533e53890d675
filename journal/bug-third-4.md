# third-4: in the text format, a locked profile counts as a watch's blocked output (open)

**Found by** a model-run test of the fix for [reclient-6](bug-reclient-6.md), on bb1d39d.

**How it shows.** A message is printed while another process holds the write lock for 8 s, and Ctrl-C follows. The watch exits with 1 and "the output is blocked". The next fetch lists the message again, and nothing is lost.

**Cause.** `print_event` calls `confirm_messages`, whose write waits for the lock within the 5 s for a blocked output. `read_lock` does not cover it.

**Why it is open.** No fix was tried before the release. Unlike reclient-6's read, this write cannot be skipped after the stop.

**Test.** `stopped_text_watch_does_not_take_a_locked_profile_for_a_blocked_output` is expected to fail.
