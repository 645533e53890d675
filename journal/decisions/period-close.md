# A period's agreed close and retention

**Problem.** With mixing by the servers, a batch has no deadline, but a period's close and its deletion followed from the time. After an outage across a period's end, a reader
closed the period at her first fetch, before the last batch was appended, and missed an accepted request without a warning. After an outage of 30 to 60 days the first block dropped
the batch, and the reader erased its key. Reading the code for the fix showed three more cases:

- A source stopped polling her reply mailbox at the end of its window, although an accepted reply was still in a batch.
- A request that was saved just before a long outage was deleted by the first block after it. No batch is involved, so "retain from the close" alone does not cover a period that had closed.
- A registration got keys by the schedule. A recipient whose keys had ended, or who had never registered, could not have read a period that was kept longer.

**Options.**

| Option | Cost | Why not |
|---|---|---|
| Append late records to the current period's log, and derive the key's period from the expiry | No new header field | Readers still need a signal before they erase the old key. The two periods may have different layouts, and a receipt names its log. |
| Send the mixing view with every read | About 200 bytes and a hash for each checkpoint | A header's `period_roots` could no longer be assigned to periods without the view, so every receipt, transition and notice would need it too. |
| A first retained period in the header, with a table for every period up to now | 4 bytes | An outage of k periods gives k tables of 2,049 heads, without bound. |
| **Chosen:** an optional `Delay` in the header, with the delivery time and the list of extended tables | 0 bytes ordinarily; else 21, and 36 for each extended table | |

Deletion stays a prefix of the periods, so the store, the erasure of keys and the warnings still need only one number. The periods between the extended ones and the schedule's have no table
and are provably empty, so a reader steps over them without a warning.

**One time closes everything.** The delivery time is the header's time, or the expiry of the oldest unfinished batch if that is earlier. A reader uses it wherever she used the time to conclude
that nothing more can come: the close of a period, the end of a polling window, and the skipping of records that had expired before her last check. A flag for each open period would have covered only the first.

**The bound.** One outage needs 6 extended periods at most, and more than 6 delete the oldest. The largest header then has 882 bytes, so the peers' limit rose from 512 to 896, and a checkpoint still fits the 1 KiB of a message's framing.

**The summary.** The heads of three periods of 2^15 mailboxes nearly fill a peer message, and a larger message fails an assertion in its sender. So after an outage, any peer's query for a summary
would have ended the server. A summary now omits its oldest tables until it fits, and the asker fetches those by their roots. They have stopped growing, so any peer can supply them. A limit on the extended
logs would have needed no new query, but would have lost requests on the largest networks. Sending every table separately would have made a server keep one state for each asker.

**Wrong guesses.** The first rule retained a period from its close only. It lost a request that was saved two hours before a period's end if the outage began two hours after it and lasted a month.

**Not done.** The 30 days in which a request can be answered follow from its expiry on both sides, and an outage does not extend them.
