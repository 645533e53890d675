# test-4: the race for a slot's file of answers had no test

**Found by** a model-run review of the tests.

**How it showed.** Commit c542ac6 fixed it without a test. A failed part canceled the creation of the file, and the retry's creation then ended the mix or unlinked the open file.

**Cause.** The race needs one part's success and another's failure between two polls, which no cluster test can arrange.

**Fix.** A test polls the transfer by hand, with one blocking thread that it drains between polls. Reverting c542ac6 alone no longer gives the race, since [mix-2](../separate-mixes/mix-2.md) lets running parts end.
So the test checks both: without c542ac6 it fails on the order of the creation, and with the cancellation back too, on the unlinked file.

**Cost.** None.

**Test.** `file_of_answers_is_created_before_any_part_and_no_failed_part_replaces_it` in `qcf-mix`.
