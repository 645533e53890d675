# history-2: an entry acknowledged an envelope that a failed sync had dropped

**Found by** a model-run test of the core under disk faults. After a failed fsync, a restart and a power loss, an accepted send was gone.

**Cause.** Linux keeps the pages of a failed sync in the cache and marks them clean. The next process read the row from there, synced nothing, and acknowledged the retry as a repeat.

**Fix.** At its start the entry writes the envelopes of each open slot again, and then syncs.

**Cost.** A start writes 416 bytes for each waiting envelope: 125 MB for a full slot.

**Test.** `start_writes_the_envelopes_of_an_open_slot_again`. The simulated disk does not model the clean pages, so it checks the write.
