# server-5: A key disk that stalled at a change left the status at `active`

Found by a model-run test that blocked every call on one server's key directory, and then applied a change.

**How it showed.** `/status` said `active` at an old height for the whole stall of 24 s. Without the change it said `recovering`.

**Cause.** The event loop reads the next epoch's keys itself. It also publishes the status, so the probe of [core-7](core-7.md) had no effect.

**Fix.** The status is `recovering` once the loop has not refreshed it for 5 s, whatever blocks it. Reading the keys on another thread would cover only this cause, and
the server cannot vote without that disk anyway. It catches up by itself afterwards, as before. There is no cost.

**Test.** `a_server_whose_event_loop_is_blocked_is_not_active` in `tests/simulation/stalled_disk.rs`.
