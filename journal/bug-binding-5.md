# binding-5: a send ignored Ctrl-C while it waited for the lock to store its draft

**Found by** a model-run test of the command line.

**How it showed.** While another process held the profile's write lock, `qcf send` ended 38 s after SIGINT, with exit code 1.

**Cause.** `send_with_options` awaited `claim_draft` without `stop`. After that lock timeout, the command waited for a second one to keep the note.

**Fix.** A stopped send waits 3 s more for its draft. It then returns as refused with `is_draft_stored` false, and the command says that the note may not be kept.

**Set aside.** Ending with no wait: a signal during an ordinary commit would lose the typed note.

**Cost.** A signal loses a new note if the profile stays busy for 3 s; before, a lock had to last 40 s. `draft_id` is null in that result. This is open, since a refused send should leave a draft.

**Test.** `tests::mixes::stopped_send_waits_only_briefly_for_the_lock_to_store_its_draft` in `qcf-client`.
`stopped_send_leaves_a_draft_although_the_profile_is_locked_for_4_s` is expected to fail, for the cost.
