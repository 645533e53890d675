# phone-4: `set_profile_key` took effect although a timeout had cancelled it

**Found by** a model-run test of the Python bindings.

**How it showed.** With a busy event loop, only the new key opened the profile after 18 of 66 calls that `asyncio.wait_for` had cancelled.

**Cause and fix.** Those of [source-4](source-4.md). Afterwards the old key opened the profile after 78 of 78.

**Set aside.** Withdrawing the promise, so that an app tries both keys.

**Cost.** See source-4.

**Test.** `test_secret_change_that_is_cancelled_at_its_last_await_is_undone` in `test_bindings.py`.
