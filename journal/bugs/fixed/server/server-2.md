# server-2: A new server with a wrong clock declared itself ready for a handover

Found by a model's reading, and shown in the simulation.

**How it showed.** A new member whose clock was a minute off signed `Ready`, so the handover could name a roster in which it casts no vote.

**Cause.** Readiness required only the logs and the last blocks. A server follows the chain with any clock.

**Fix.** A server with a wrong clock, or a stalled or full disk, signs `CatchingUp`. `qcf change submit` names these causes.

**Cost.** A handover waits until each new member's clock is within 3 s.

**Test.** `a_new_server_with_a_wrong_clock_is_not_ready` in `tests/simulation/handover.rs`.
