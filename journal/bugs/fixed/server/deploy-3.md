# deploy-3: Correcting a bit freed a copy of the share unerased

Found by a model-run test that kept `roster.key` open. After a corrected bit and a handover, the blocks of the original file still held the old share.

**Cause.** The repair renamed a new file over the damaged one. So did a ceremony that was run again after it had stored its keys, which only the test below showed.

**Fix.** The repair writes in place. Only one bit differs, so an interrupted write makes nothing worse. A key file that already has the content is not written again.

**Cost.** None.

**Test.** `erasure_overwrites_the_first_copy_after_a_repair_or_a_repeated_write` in `qcf-ceremony`.
Each of its cases was seen to fail without its half of the fix.
