# register-wait-1: a registration waited 108 s without saying for whom

**Found by** a model's [comparison of the promises](../../../measurements/promises-0.4.md) (W7).

**How it showed.** If over 13 servers did not answer while checkpoints arrived, release 0.3 failed after 12 s. Since [register-1](../mail/register-1.md) it took 108 s, with an unchanged progress line.

**Cause.** After 12 s, a silent 14th server looks like a slow one. So no client can both fail then and let a slow one cost only time.

**Fix.** A server fails after 12 s again if the relay reports that more than 13 are unreachable. For servers that are merely silent the client still waits, and names them after 12 s: in a warning of the command, on the page, and in the bindings' description.

**Option not taken.** To count every unreachable server after 12 s. A relay gives the same error for an overloaded server, so a peak would fail registrations.

**What remains.** Over 13 servers that accept connections, sign checkpoints and ignore registrations still fail one after 108 s.

**Tests.** In `slow_server.rs`, both seen failing without the fix: `progress_names_the_awaited_servers_after_twelve_seconds_if_the_others_are_no_quorum` and
`too_many_unreachable_servers_end_the_registration_after_twelve_seconds_despite_checkpoints`. No test reads the command's warning or the page's banner.
