# last-1: a leftover temporary file of another owner stopped a server

**Found by** a model-run test of the fix for [resize-1](resize-1.md), of which it was a regression. The test composed the state, which a killed run as root could leave.

**How it showed.** With an empty `synced-sizes` and a `.synced-sizes.new` of root, the check passed and the server exited with "Permission denied".

**Cause.** The first save opened the leftover file.

**Fix.** It removes that file first.

**Cost.** None.

**Test.** `temporary_record_that_cannot_be_opened_stops_no_engine`, seen to fail without the fix.
