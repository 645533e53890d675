# batch-5: no receipt for 6.1 s with at most f faulty servers (open)

**How it showed.** The promise check's `short` (4 servers, seed 0, `--load-per-s 10`, a debug build of dec93139) violated P6 once on an idle machine: no receipt for 6.06 s from 58.1 s, with a limit of 3 s.
Registrations paused for 1.1 s at most, so blocks continued. No other rule failed. The scenario wipes and pauses servers, and then kills and restarts all of them.

The gap began about 14 s after the last fault. One repeat passed, with a longest gap of 1.5 s. So did five earlier runs, with a fifth fewer sends. Runs of `lies` and `recovery` on a busy machine had gaps of 3.1 to 3.5 s.

**Cause.** Not established. A turn of the mixing times out after about 3 s, so two timeouts in one batch would fit. So would a lull among the sends that the rule counts, which was not excluded.

**Test.** That scenario, which fails only in some runs.
