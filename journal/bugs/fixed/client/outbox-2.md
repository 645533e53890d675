# outbox-2: a note that was cancelled as never sent could be restored

**Found by** a model-run reading, and repeated on real processes.

**How it showed.** A send lost its link before its upload, and was suspended until its slot had closed. `qcf codename` backed its entry up. The send resumed and turned the entry into a draft again, and `qcf delete` reported that draft as cancelled. A restore showed its note.

**Cause.** The original send decides that nothing has left from its own upload and `is_resubmitted`. Another call's backup carries the note too.

**Fix.** `qcf codename` skips an entry that is neither acknowledged nor resubmitted while its original send runs. That send backs up the envelope that does leave.

**Set aside.** Counting the backup as a resubmission: the suspended send could then take no later slot.

**Cost.** Such an entry stays among the missing backups until its send has resumed or ended. The command exited with 4 for it before too.

**Test.** `tests::mixes::backups::entry_that_a_suspended_send_turns_into_a_draft_again_gets_no_backup` in `qcf-client`.
