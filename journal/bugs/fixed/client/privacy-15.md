# privacy-15: a locked profile can show that a block holds received messages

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
| `VACUUM` when the queue empties, as in [privacy-7](privacy-7.md) | Not compared | Not compared | It locks the profile for 29 ms at 1 MB, and 672 ms at 50 MB |

Inserting again would pass this bug's test, and still leaks: SQLite leaves old cell pointers in its pages, also with `secure_delete`. For 90 of 90 recipients, the start of the table's root page
matched that of no sender with a queue of 17 to 199 pages. Both that and `VACUUM` hold the lock for a time that a sender's messages decide. He could then delay the key holder's next
poll, which shows on the wire and is worse than this bug. So none was adopted.

**Wrong guess.** A second file was first judged sound on paper.

**The second attempt.** Two more layouts were built as such a prototype, with 22, 98 or 200 blocks at the start. The sender adds his blocks before the queue. The table counts equal files, of 36 pairs.

| Layout | Sender adds his blocks in one commit | In one commit each | The same, with 10 pages still queued |
|---|---|---|---|
| Today's | 0 | 0 | 0 and 0 |
| Rows of one size in a dense array, where a deletion moves the last row into the gap | 21 | 21 | 21 and 21 |
| Pages in another file, and only state of a fixed size in the profile | 36 | 20 | 36 and 20 |

The dense array leaks in 15 pairs, and doubles the writes of a flood.

The other file needs no commit across two files: a page is synced before the commit that names it, and removed after the commit that has tried it. So a kill changes no download.
It removes the queue's trace. The 16 pairs that still differ add several blocks to a profile of 98 or 200 blocks, where the layout shows whether they came in one commit. A fetch does that, and a send hardly ever.

It also has a price. A copy of `profile.db` is a whole backup today. Without the other file it would have to download its queued pages again, from a position that shows how far decryption had come.
Once the servers have deleted that period, their messages would be lost. So it was not built into the client.

Neither layout helps [known-2](../../open/client/known-2.md). Pages and messages still share one disk, and a slow decryption still fills the queue.

**Left to try.** The other file, together with a commit that adds its blocks one at a time, and a command that makes a backup.

## After reads stopped waiting for commits

A rewrite was rejected above because its lock delays polls. [Reads now ignore the lock](../../../decisions/profile-locks.md), so it was considered again, on paper only. A `VACUUM` after such a fetch would pass the test and still leak:
SQLite counts rewrites in its schema cookie, and a sender's file, which is never rewritten, has another layout. Rewriting at every new block costs the whole file for each 35 messages, in memory too.
What seems sound is to add spare blocks in geometric steps, whichever kind needs one, and to rewrite the file and reset the cookie at each step. That was not built.

## The fix

The file is now rewritten after every change in its set of blocks, whichever kind of block changed, once its page queue is empty. That answers the three objections above:

| Objection | Answer |
|---|---|
| A sender's file is never rewritten | It is, at each new block and at its creation |
| The schema cookie counts rewrites | The commit that adds a block sets the cookie to 1000, and `VACUUM` makes it 1001. So it is also the durable mark of a pending rewrite |
| Each new block costs the whole file | Only files of up to 128 blocks are rewritten. A larger one would need over 10,000 sent notes, so its size alone shows an inbox |

Spare blocks in geometric steps were set aside. Taking a spare renames a row, and the index's pages then show whether queued pages were there at that moment. Fixed names for the rows would need a new format.

**What remains.** A file that is taken between an interrupted fetch and the next one still shows where its new blocks came from.

**Tests.** `locked_profile_does_not_show_that_a_fetch_has_added_a_block` in `qcf-client` was the expected failure. `blocks_of_a_fetch_leave_the_same_layout_as_blocks_of_sends` in `qcf-profile` compares the
header, the pointer map and the table's page headers of two files.
