# phone-1: a cancelled change of key undid a later change that had succeeded

**Found by** a model-run test of the Kotlin bindings.

**How it showed.** An app cancelled `setProfileKey` without joining it, and called it again. The second call succeeded, and in 9 of 10 trials only the original key opened the profile. With `setPassphrase` the profile stayed unencrypted in 3 of 10.

**Cause.** The undo of [review-2](review-2.md) restored the previous key whatever had followed.

**Fix.** A client holds a lock from the start of a change until it is kept or undone. Another client or process cannot change the key in between without having opened the profile with the new one, and then the undo fails.

**Set aside.** Undoing only while the key is the change's own: two cancelled changes would leave the first one's key.

**Cost.** A change waits for the undo of the one before it.

**Test.** `test_cancelled_secret_change_does_not_undo_a_later_one` in `test_bindings.py`.
