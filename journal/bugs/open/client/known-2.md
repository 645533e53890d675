# known-2: with a nearly full disk or page queue, a download depends on what decrypts (partly open)

**Found by** a model-run review of the [page queue's bound](../../../decisions/spool-bound.md).

**How it showed.** A sender's messages take disk space only on the key holder's device, which could halve her window. And a queue that fills because she decrypts more slowly shortens her next download.

**Cause.** The window followed the free disk, and a full queue takes no more pages.

**Fix.** The window follows the free disk plus the profile's own size, so stored messages do not change it until they leave no room for it.

The rest is open. A device must keep each record until it is tried, and each match for good. If a sender supplies more matches than the disk holds, or than the device has time to decrypt between kills, the holder must download
less than her neighbours, download again, or lose messages. The neighbours could only hide that by acting as if every record matched:

| Option | Verdict |
|---|---|
| Download at the usual size and discard what does not fit | The cursor of the following fetch differs instead |
| Discard for good, with a warning | Loses saved messages |
| Charge every record the worst decryption time, by running time alone | On paper: a fetch of 1 s on four threads earns 266 records and an ordinary one reads about 900, so every profile ends up throttled |
| Charge every record a message's disk space | Cover alone then stops every profile |

**Cost.** A profile whose inbox takes most of a nearly full disk fills that disk for a moment, and then decrypts from memory.

**Tests.** `tests::page_queue::window_is_the_same_however_many_messages_are_stored` in `qcf-client`. `download_after_repeated_kills_is_the_same_however_far_decryption_came` shows the open part, and is expected to fail.
