# client4-4: after an interrupted restore, a new profile's page said to send a request first

**Found by** a model-run test of the page, on 95351c0.

**How it showed.** The link failed during the search. The page said that the profile has no mailbox, and not that another try continues.

**Cause.** An unfinished search opens no mailbox, and the page reported the error of the following fetch before the search's own result.

**Fix.** The page ignores that error, as `qcf restore` does. docs/users/bindings.md tells apps to expect it.

**Cost.** None.

**Test.** `unfinished_search_of_a_new_profile_is_named_as_that`, which failed without the fix.
