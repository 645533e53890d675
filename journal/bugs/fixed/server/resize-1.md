# resize-1: a power loss after an upgrade marked every server as restored

**Found by** a model-run test of the fix for [recheck-5](../../open/server/recheck-5.md), of which it was a regression.

**How it showed.** Four servers on used ext4 disks, mounted with `data=writeback,nodelalloc`, lost power 3 s after an upgrade. On each, `synced-sizes` held a deleted file's data. All four marked themselves, and the network stayed down.

**Cause.** The file was created without a sync. Directory syncs committed its size and its block before its data, and the start took the stale block for a disk fault.

**Fix.** The first content of a missing or empty record goes to a temporary file, which is synced and renamed. Later writes overwrite that page, so a full disk refuses no more of them than before.
A record that an earlier build left unsynced is synced with the journal, before the engine's first write. A later page may still be stale, which counts as a torn record.

**Cost.** One sync each time the record is created.

**Test.** `first_content_of_the_record_replaces_an_empty_file_and_later_ones_overwrite_it`, seen to fail without the fix. It checks the rename, and cannot observe the sync.
