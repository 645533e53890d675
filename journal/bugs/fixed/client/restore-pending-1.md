# restore-pending-1: a fresh restore did not say that accepted backups may be missing

**Found by** a model's [comparison of the promises](../../../measurements/promises-0.4.md) (W5).

**How it showed.** `qcf codename` exits with 0 at the acceptance, and a backup is readable 12 to 85 minutes later. A restore in between that found older requests said nothing of it, and neither did any JSON or library result.
The text of an empty restore did, but counted from the send, although `qcf codename` can back up a request days later.

**Fix.** Every fresh restore says that recent requests may be on their way. Its result has `complete_until_ms`: the checkpoint's delivery time, less five slots and a slot's lifetime. Both follow from the header and the parameters alone.

| Option | Why not |
|---|---|
| `qcf codename` waits for the delivery | A source in danger must be able to wipe at the acceptance |
| A restore waits for the open batches | Every restore would take 12 to 85 minutes |
| Call it stale while any batch is open | Some batch is always open on a real network |

**What remains.** Exit code 0 of `qcf codename` means that the words will restore, and no longer that they do at once.

**Tests.** `restore_is_complete_only_until_a_time_before_each_undelivered_backup`, which also repeats the restore until it finds the backup, fails if the time is the checkpoint's. The end-to-end test in `codenames.rs` fails without the sentence.
