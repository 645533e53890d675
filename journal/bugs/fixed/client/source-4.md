# source-4: a cancelled fetch in the bindings left a message that no fetch listed

**Found by** a model-run test of the bindings.

**How it showed.** In 9 of 150 cancellations aimed at the end of Python's `fetch()`, no later fetch listed the tip. It was in the inbox.
Kotlin had the same window. In it, a cancelled `set_passphrase` or `set_profile_key` also kept the new secret, which [review-2](review-2.md) had taken for unavoidable.

**Cause.** The window that [client-9](client-9.md) left. The bindings kept the listing in the future's last poll. UniFFI's generated code takes the result after one more suspension, and a cancellation there frees it.

**Fix.** The guard is kept when the app calls `rust_future_complete`, and dropped at `rust_future_free`. UniFFI has no hook for either, but its macros call both through the path `::uniffi`.
The new crate `qcf-uniffi` takes that name, wraps those two and `rust_future_new`, and re-exports the rest. The generated sources are unchanged. Swift does not forward a cancellation, and by reading always completes a call.

**Set aside.**

| Idea | Why |
|---|---|
| Keep the guard until the result is lowered | UniFFI lowers it in that same last poll |
| Yield a handle whose drop releases the listing | UniFFI frees a lowered handle as a number, so its object leaks and is never dropped |
| A custom type with a lift hook | It shows that a result was taken, but not that it was freed, so no secret could be restored. It also needs a configuration file at each generation |
| The app confirms each listing | An app that does not would get every message again |

**Cost.** Two `unsafe` calls, which only forward their arguments. The crate depends on paths in UniFFI's macros, and the tests below fail if those change.

**Tests.** `test_fetch_that_is_cancelled_at_its_last_await_loses_no_listing` and `test_secret_change_that_is_cancelled_at_its_last_await_is_undone` in `test_bindings.py`, and the last case of `BindingsTest.kt`.
