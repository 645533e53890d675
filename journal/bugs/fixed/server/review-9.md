# review-9: missing directory syncs, and an unchecked relay change

**Found by** a model's review of the code.

**Cause.** Three places created a file or directory without syncing its parent. `change submit` did not check that a new relay answers, so a typo moved clients to a dead list.

**Fix.** A mix syncs the parent of its data directory, and `submit` first connects to each new relay with its key. The relay's key file and the profile's directory have their own entries, `bug-review-9-*.md`.

**Cost.** None measured or expected.

**Test.** `change_to_a_relay_that_does_not_answer_with_its_key_is_not_submitted`. The mix's sync has no test.
