# A source is done at Accepted

## The problem

The first path through the servers kept the habits of the separate mixes. A request and its codename backup were two sends, so a kill between them left a request that her words did not restore. `qcf codename`,
the wipe page and `--temporary` waited for receipts, which take 12 minutes with slots of 20. The page called an accepted note late and offered a search. Figures are computed unless they say otherwise.

## One submission

A note's records and its backup are one submission with one outbox entry. The limit went from 4 envelopes to 5.

| Where the backup goes | Verdict |
|---|---|
| Its own submission, as before | Not atomic. Two more calls, 2 s more padding, and a second download of the manifest |
| The note's first slot | A restore could find it before the note's last record is appended |
| A slot after the note's last | 20 minutes more until a restore works, a second manifest, and no open slot left for a note of four records |
| **The note's last slot, as the last envelope** | One manifest. Batches are appended in order, so a backup that a restore finds shows that its note was accepted |

Two records in one upload tell a watcher that she has a codename, which two uploads told him before. New is that the public log links the two envelopes, by their submission digest. That ends at the first
honest hop. He counts the records of a suspected recipient's mailbox, and the backup's mailbox is a hash of the words, so it lands there once in 2,049 times. P9's bound for one send is therefore unchanged within that.
No audit has measured it. Her backups to one recipient share a mailbox, as they did before, and it names nobody.

A backup says by its kind, 7 in place of 6, that its request is accepted. I first wanted to infer that from equal expiries. But a backup of 0.3 often took its request's slot, and all slots of a period's last hour share one expiry.

## Accepted is final

`BackupStatus::Agreed` and `SendStatus::is_agreed` mean that a quorum has signed, and such an entry is on none of the lists that block a wipe. Scripts expect exit code 0 and a receipt from `qcf send`, so it still waits
unless its text goes to a terminal. With slots of up to 30 s, it and `qcf codename` wait in any case, because a restore directly afterwards would find nothing.

An accepted entry used to become Unknown if its period was deleted before she came back, or if its fingerprint was ambiguous. The second is not as rare as I thought: a desk mailbox has 26,000 records in a batch at the peak,
so it hits one send in 160,000 there. Choosing either position would give a receipt that verifies and is false half of the time. So the entry stays Accepted without a receipt, and a search can get one.

## The time to the acceptance

| Wait | Before | Now |
|---|---|---|
| Rounding of the work and the encryption to a power of two | 44% of the work, and 256 ms at least | None |
| Padding of the commit | 1 s | 1 s, which now covers the encryption too |
| A backup's own terms, rounding, two paddings and upload | Over 3 s | None |

The rounding hid the device's speed, because ascending counters show how many evaluations the work took. Random counters do not. The duration is then the speed times a sum of four exponential times, whose
deviation is 0.77 bits, where the rounding gave 0.29 bits. Over many sends both converge on the speed.

| Option for the remaining second | Why not |
|---|---|
| A shorter interval | Commits of up to 1 s would no longer look alike. A concurrent fetch of a flood holds the lock for 286 ms |
| Store the envelope during the work, and add the work later | Its bytes would not be stored before they leave. A kill during the work would leave an entry that a sync must do work for |
| Seal under the terms of `prepare_send`, commit, and only then connect | It would remove the second for a prepared send. Not built: the keys must be checked again before the upload, and a revocation will need its list before the sealing |

`prepare_send` does the work early. It needs a beacon, and so a connection. A page that made it at the first keystroke would expose a source who then decides not to write, so it is a button.

## Slow links

A sync keeps what it has downloaded of a manifest. I considered storing only a cursor and her match, padded to one size. The raw pages cost up to 820 kB in the profile for a while, but nobody has searched them, so
no padding has to be right. The download continues under its first head, and each stored page is verified again.

The first test at 32 kbit/s found that the download was hedged after 0.6 s, while its first chunk waited behind other responses. Three or four servers then sent every chunk. The delay is now 2.4 s. That was not
enough: a sync's 4 s ended just before its first chunk of 10 kB, and 24 syncs did not finish 164 kB. So a sync on a slow link waits 10 s longer. Sixteen receipts of one batch were sixteen downloads, of which a sync at 128 kbit/s finished none. A call now shares one.

## Tests

The client's own tests use private hooks for kills and commits, and `qcf-testing` cannot link that build of the crate. So their simulated servers now mix too: they decrypt real envelopes with a key whose secrets are 1, and prove
real manifests. Real replicas run the cases of `simulation/real_clients/sends`. The port found one more defect. A message's time came from the slots of the separate mixes, so without them a message of a period's last slot
was dated 67 minutes late.
