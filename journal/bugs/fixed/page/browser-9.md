# browser-9: the page's Wipe did not count the note of a refused entry

**Found by.** A model-run test of the page in Chromium, on cceb0ea.

**How it showed.** Once a search had proved an entry refused, Wipe warned of nothing, although the profile held the note's only copy.

**Cause.** Wipe read the draft rows and the unresolved entries. The note of a refused entry is in neither.

**Fix.** `Profile::list_refused_drafts` returns those notes, and Wipe counts them as unsent drafts.

**Wrong guess.** A test that refused the entry by a failing sync passed without the fix, because `qcf send` then also stores a draft row.

**Cost.** Profile reads each outbox entry once more.

**Test.** `note_of_a_refused_entry_is_on_one_list_of_drafts_until_it_is_sent` covers the list, and passed with the fix removed from the page.
`wipe_counts_the_note_of_a_refused_entry` covers the page, and failed without it.
