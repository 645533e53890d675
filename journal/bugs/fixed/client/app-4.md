# app-4: a registration in the page erased the codes that the command had saved

**Found by.** A model-run test of the page and the apps.

**How it showed.** The page waited while `qcf register --codes` saved a code. The page's next save removed it.

**Cause.** Each call loaded the attempt once, and replaced the stored rows with its copy.

**Fix.** `register/storage.rs` applies only a call's changes to the stored attempt, in one transaction, and takes over the codes of other
calls each second. It never writes an attempt that the profile no longer holds. A call for another address no longer discards stored codes
unless it restarts.

**Other options and wrong guesses.** Ending a call whose attempt was replaced would fail one of two registrations that read the same
Maildir, so it continues in memory.

**Cost.** One read of the profile each second.

**Test.** The last three tests of `qcf-server/tests/registration/challenge.rs`.
