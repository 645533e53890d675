# proof-12: an app learned of a refused email only after 15 minutes

**Found by.** A model's review of the fix of [mail-9](mail-9.md).

**How it showed.** After an intake had refused the user's email, the listener of the bindings was told only "confirmed by 0 of 40 servers".
The reason came with the error at the timeout.

**Cause.** That fix turned the refusal from an error into a part of the progress. The command and the page show that part, and the bindings
dropped it.

**Fix.** `RegisterProgress` has `email_refusal`. Its `description` includes the reason too, so an unchanged app shows it.

**Cost.** None.

**Test.** `listener_is_told_why_the_email_was_refused` in `qcf-ffi`.
