# admin-4: a killed `cluster replace` left its reshare running

**Found by** a model-run test of the operator's tools. The next `replace` and `up` found the ceremony ports taken, and `down` did not stop them.

**Cause.** Only the launcher's memory knew those processes.

**Fix.** They have locked pid files like every other process. `down` and the next change end them.

**Cost.** None measured or expected.

**Test.** `replacement_succeeds_after_one_that_was_killed_during_its_reshare`.
