# core-201: one faulty leader ended every voter with an unapproved change

**Found by** a model-run test with a patched liar. Its block held a change without approvals and without layouts, and each voter that executed it panicked in `changes_layout`.

**Cause.** The executor compared the change with the stored periods before anything had validated its parameters.

**Fix.** It applies the change first, which validates the parameters and verifies the approvals.

**Cost.** None. **Test.** `an_unapproved_change_without_layouts_is_refused`.
