# field-92: a mistyped passphrase left an unencrypted profile

**Found by** a model-run test that tried other projects' public bug reports on qcf.

**How it showed.** After a mismatch or Ctrl-C in `qcf passphrase` on a new directory, later commands stored notes unencrypted, without an offer.

**Cause.** The command created the profile before it asked.

**Fix.** It asks first, and creates the profile encrypted.

**Cost.** None.

**Test.** `terminal::passphrase_that_is_mistyped_or_cannot_be_typed_creates_no_profile`.
