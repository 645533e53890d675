# known-8: a restored exit released a slot twice

**Found by** a model-run review of the documented limits, and then shown on a local cluster.

**How it showed.** An exit's data directory was copied during a slot, and restored after its release. The entry, which had no answers yet, sent its batch again, and the exit submitted
40 records with new cover. The records in both releases were the batch's.

**Cause.** Only the exit's own disk recorded that a key had been used.

**Fix.** A key that a start reads from disk opens no batch until f + 1 servers agree on whether the slot's pass count is zero, under a checkpoint after that start. If it is not, the key is erased.

That misses groups which reached a lying server during an outage, and no block. So the cover and the order now derive from the key and the ids of the batch's records, and the same batch gives
the same release. Deriving them from the key alone had been [set aside](../../../decisions/mix-process.md#no-second-release), since a lying entry could subtract two batches. With the ids, another batch gets independent cover.

Asking the servers for single records was set aside: their ids are what a second release gives away. Committing a marker before each release would close the remaining case, but adds a block's time to every slot.

**What remains.** The second release differs only if the restore follows a release of which no group was committed, and the entry also lies or is restored. A snapshot that includes the process's memory is not a start, and has only the second protection.

**Cost.** A new request, `PassCount`. After a start, the slots that were open wait one more round trip to the servers. The sends of an erased key get no receipt from the mix, as after a lost disk; a search finds the released ones.

**Tests.** `mixes::restore` among the end-to-end tests. In `qcf-mix`: `restored_exit_does_not_release_a_slot_again`, `restored_exit_repeats_an_uncommitted_release_exactly_and_only_for_the_same_batch` and `lying_servers_that_answer_first_decide_nothing`.
