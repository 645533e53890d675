# codename-1: `qcf codename` exits with 0 beside a failed draft or a refused entry

**How it showed.** By a model's reading. Exit code 0 tells a source that she may wipe, and a sync may have rejected her queued note unseen.

**Cause.** `UnfinishedSends` had only the notes that could still arrive.

**Fix.** It has `failed_draft_ids`. The command then exits with 4 and prints `failed_drafts`, and the page does not say Ready.
`back_up_requests` of the bindings returns these ids too.

**Test.** `failed_draft_and_refused_entry_are_unfinished_until_their_note_is_sent`, `profiles_keep_their_threads_marks_devices_and_codename`.

**What the fix broke.** Its text said that such a note "will not arrive", which is false for one that the original of a restored profile has sent (requeue-402, from a model-run test). It now says only that this profile has not sent it. No test checks that wording.
