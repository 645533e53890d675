# field-88: a backup that overlapped a fetch skipped a request

**Found by** a model-run test that tried other projects' public bug reports on qcf. It spliced `profile.db` from before and after one fetch at each changed page.

**How it showed.** At one of about ten offsets the copy had the new cursor and the old inbox. Its fetch was fresh and complete, and never delivered the request.

**Cause.** Nothing bound a row to the commit of the other rows.

**Fix and cost.** The manifest of [client-2](client-2.md). A copy now shows the rows of the commit that its manifest is from, or a damage error.

**Test.** `tests::damage::copy_that_overlaps_a_fetch_hides_no_request` in `qcf-client` splices in both directions, with and without a key.
