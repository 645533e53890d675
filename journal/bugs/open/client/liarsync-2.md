# liarsync-2: a server that drops only notes makes the next sync download manifests

**Found by** the fix of [liarsync-1](../../fixed/client/liarsync-1.md), which left it. P11 excepts a Byzantine server that gets the upload.

**How it shows.** The server confirms padding, and gives a note no acceptance. That sync looks like any other. If the slot has ended by the next one, that downloads the slot's manifests, which its watcher sees.

**Why it remains.** The server can submit the note until the slot ends. So the note can be sent again only after a proof that it is absent, and only the manifests give one.

| Option | Problem |
|---|---|
| Send it again without a proof, and let the recipient drop the repeat | Each repeat is another record in the recipient's mailbox, which tells the same adversary more about whom she wrote to |
| Every sync downloads manifests, or one in four | 260 kB to 12 MB each time |
| Ask f + 1 servers in the uploads of later syncs | 14 syncs at least, and servers keep envelopes for only 80 minutes |
| A tag for which the ledger takes one submission | Devices sync rarely, so it would keep a month of tags: 1.3 billion at the peak |
| A second record to her own mailbox, which every sync reads | Twice the work and the mixing, and that record shows in her mailbox's count |
| A log of the accepted envelopes' hashes for each slot, sorted, of which each upload's answer proves one page | It would work. It needs a new table in the ledger, the store and state transfer, and was not built |

None would take anything from that server. It chooses the size and the time of its answer, and so can show the same watcher the same bit in the first sync.

**Test.** `server_that_drops_only_notes_changes_no_later_sync` is expected to fail.
