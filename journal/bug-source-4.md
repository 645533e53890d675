# source-4: a cancelled Python fetch can leave a message that no fetch lists (open)

**Found by** a model-run test of the bindings.

**How it showed.** In 9 of 150 cancellations aimed at the end of `fetch()`, no later fetch listed the tip. It was in the inbox.

**Cause.** The window that [client-9](bug-client-9.md) left. The bindings keep the listing in the future's last poll. UniFFI's Python code takes the result one turn of the event loop later, and a cancellation in that turn frees it.

**Attempts, on paper.**

| Idea | Why it was set aside |
|---|---|
| Keep the guard until the result is lowered | UniFFI lowers it in that same last poll, and runs no code of the library when the app takes or frees it |
| The app confirms each listing, as with `Client::with_listing` | It closes the window, but changes the API: an app that does not confirm would get every message again. There was no time to test that |

**Cost.** None. An app reads the inbox after a cancellation.

**Test.** `test_fetch_that_is_cancelled_at_its_last_await_loses_no_listing` in `test_bindings.py`, which is expected to fail.
