# stored-7: `qcf register` advised a repeat after another call had finished the registration

**Found by** a model's reading of the fix for [upload-1](upload-1.md), and repeated on real processes.

**How it showed.** The waiting command ended with "Run the command again to continue", which would start a second registration.

**Cause.** `Replaced` had the default advice.

**Fix.** It says to check the other call's result first, and what another run would do.

**Cost.** None.

**Test.** `command_advises_no_repeat_after_another_has_finished_its_registration`, which failed without the fix. Its first form failed in 6 of 20 runs on a busy host: the waiting command read the other's codes from the profile, and rightly succeeded too. The other command now restarts the attempt, which gives the same error. `call_without_codes_ends_after_another_has_finished_its_registration` covers the finished attempt.
