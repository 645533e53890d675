# binding-1: a cancelled change of key whose undo failed kept the new key, and said nothing

**Found by** a model-run test of the Python bindings on a nearly full disk.

**How it showed.** `set_profile_key` on an unencrypted profile of 68 kB ended as cancelled, and only the new key opened the profile, with 384 to 688 kB free. A lock that another process held for 20 s had the same effect.

**Cause.** The undo needs a journal as large as the changed file, and `SecretChange::drop` discarded its error.

**Fix.** The bindings refuse a change unless the disk has space for its undo. The client keeps an undo that fails all the same. Each later call repeats it first, and fails with `Storage` while the new secret stands.
`wait_for_secret_undo` does only that, so an app can tell when to discard the new secret.

**Set aside.**

| Idea | Why |
|---|---|
| Commit only when the app takes the result | It needs no undo, but blocks the app's thread for the whole re-encryption. Kotlin's `withTimeout` and `withContext` discard the result after a cancellation in that time, so the loss would need no fault at all |
| Store the new key under the old one until the app takes the result | For an unencrypted profile, that writes the key to the disk in the clear |
| Repeat the undo in the background, or when the client is freed | The app may have opened the profile with the new secret by then, and discarded the old one |

**Cost.** A change of secret in the bindings needs 1.25 times the profile's size plus 1 MB of free space. The size of the changed file is an estimate.
A client with a failed undo serves no call, not even a read, until the undo succeeds. An app that ends after such a cancellation needs the new secret at its next start, as after a kill.

**Tests.** `test_secret_change_is_refused_without_space_for_its_undo`, `test_failed_undo_of_a_secret_change_is_reported_and_repeated` and `test_closing_a_client_does_not_repeat_a_failed_undo` in `test_bindings.py`, and `space_check_of_a_secret_change_covers_the_journal_of_its_undo` in `qcf-client`.
