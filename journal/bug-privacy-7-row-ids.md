# A locked profile can show that a block holds received messages (open)

**Found by** a model-run test of a lead.

**How it shows.** After a fetch of 60 notes and 3,000 other records, the row ids of an encrypted profile have a gap before its new blocks. That needs more than
about 35 messages, and shows neither their content nor whether they are requests or replies. Changing the passphrase removes it.

**Cause.** A block that is added while pages are queued gets a row id, and pages of the file, behind theirs. A block of sent notes rarely does.

**No fix yet.** These options were judged on paper:

| Option | Verdict |
|---|---|
| Row ids of their own for queued pages | The block's position in the file shows the same |
| Rewrite the file after each such fetch, as in [privacy-7](bug-privacy-7.md) | It locks the profile for a time that grows with the inbox. A sender could then delay the key holder's next poll, which shows on the wire |
| Rewrite it when it is closed | Apps are killed and not closed, and a concurrent watch would wait all the same |
| A second file for the page queue | Sound. It needs another format, and a commit across two files |

**Test.** `locked_profile_does_not_show_that_a_fetch_has_added_a_block` in `qcf-client` is expected to fail.
