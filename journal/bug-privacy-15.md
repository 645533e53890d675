# privacy-15: a locked profile can show that a block holds received messages (open)

**Found by** a model-run test of a lead.

**How it shows.** After a fetch of 60 notes and 3,000 other records, the row ids of an encrypted profile have a gap before its new blocks. That needs more than
about 35 messages, and shows neither their content nor whether they are requests or replies. Changing the passphrase removes it.

**Cause.** A block that is added while pages are queued gets a row id, and pages of the file, behind theirs. A block of sent notes rarely does.

**The attempt.** Three fixes were built as a prototype in Python, with SQLite 3.40 and the profile's schema, settings and approximate row sizes. A *recipient* adds 1, 2 or 5 blocks while
20 to 381 pages are queued. A *sender* adds as many before or after the same queue. A fix is sound if their files are equal once the queue is empty. Times are single runs on a busy host.

| Fix | Equal pointer maps | Equal files | Also |
|---|---|---|---|
| None | 0 of 60 | 0 of 60 | |
| A second file for the page queue | 12 of 60 | 0 of 60 | The manifest grows with the queue, and its pages get before the blocks. The queue needs a manifest of its own |
| Queued pages get high row ids. When the queue empties, release the free pages and insert the blocks with such ids again | 60 of 60 | 0 of 60 | It locks the profile for 48 ms after 1 MB of messages, and 924 ms after 50 MB. An interrupted fetch shows its blocks by their ids |
| `VACUUM` when the queue empties, as in [privacy-7](bug-privacy-7.md) | Not compared | Not compared | It locks the profile for 29 ms at 1 MB, and 672 ms at 50 MB |

Inserting again would pass this bug's test, and still leaks: SQLite leaves old cell pointers in its pages, also with `secure_delete`. For 90 of 90 recipients, the start of the table's root page
matched that of no sender with a queue of 17 to 199 pages. Both that and `VACUUM` hold the lock for a time that a sender's messages decide. He could then delay the key holder's next
poll, which shows on the wire and is worse than this bug. So none was adopted.

**Wrong guess.** A second file was first judged sound on paper.

**Left to try.** A second file with its own manifest, or rows of one size in a dense array, where a deletion moves the last row into the gap. The first needs a commit across two files, and changes
backups and `wipe`. The second doubles the writes of a flood, and the journal that a full disk must hold. Neither was built.

**Test.** `locked_profile_does_not_show_that_a_fetch_has_added_a_block` in `qcf-client` is expected to fail.
