# server-4: A server that started over 200 years ahead never connected

A lead of a model-run test of the servers.

**How it showed.** The server showed no `is_clock_wrong`, and stayed without peers after its clock was corrected.

**Cause.** A handshake accepted a difference of 200 years, and uses the process's clock, which begins at the system time and never steps.

**Fix.** It accepts any difference. A replayed handshake cannot be completed, so its time protects nothing. There is no cost.

**Test.** `a_server_that_starts_centuries_ahead_connects_and_reports_its_clock` in `end_to_end/resources.rs`.
