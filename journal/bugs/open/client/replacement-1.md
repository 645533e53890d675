# replacement-1: the sizes of many syncs can show that the random mailbox was replaced

**Found by** a model, by reading, while it fixed [clients-3](../../fixed/client/clients-3.md).

**How it shows.** A sync's size follows its mailbox's traffic, in steps of 32 records, and the lengths of all mailboxes are public. A watcher of many syncs can so notice that a profile reads another mailbox than before. Only a profile that has written replaces its mailbox, so he learns that after the request has ended or was deleted. A deletion within an hour of a period's end also changes the size of one sync, since no time stands for the cursors then. Neither was measured.

| Option, by reading | Why not |
|---|---|
| Keep the mailbox | A deletion must erase what ties the device to the request, and a second recipient must not get the same mailbox |
| Every profile replaces its mailbox on a schedule | One that awaits a reply cannot, so he would learn that instead, and sooner |
| Profiles without a request replace it at random | A replacement would prove less, but its absence would become evidence of an awaited reply |
| Pad every sync to the busiest mailbox | Tens of megabytes an hour at the peak |
| Derive each period's mailbox from a secret in the request, for every profile | It hides the end of a request, but no deletion. A request has room for 15 bits, and recipients would need a new format |

**Test.** `sync_after_a_replacement_has_the_size_that_the_old_mailbox_would_give` is expected to fail.
