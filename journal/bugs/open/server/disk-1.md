# disk-1: with 13 servers down, one disk of 100 operations a second stops writes (open)

**How it showed.** On 40 machines, `peak` ran with slots of 60 s and 13 servers killed after 58 s. One more server had its disk capped at 100 operations a second, and another was starved of CPU time.
Blocks stopped for up to 29 s at a time, and 26,241 operations or checks failed. No accepted send was lost. The same run without the cap had no violation.

**Cause.** Before the kill, the others simply went on without that server, whose syncs took 0.1 to 1.6 s. Afterwards every block needed its vote. Its status became `recovering` for 14 s, which means a disk that has not
responded for 5 s. That began as the first slot's batches were written, so a vote's sync probably waited behind their blobs. No trace of the disk's queue confirms that. The cap also applied to the lab's own files.

**Partial fix.** A server whose syncs take over 60 ms is now [exempt from mixing](../../../decisions/mixing-throughput.md#servers-that-lag), so it writes no blob. That was not run on a capped disk.
A disk that is fast until its first blob is exempt only some seconds later.

**Options, not built.** Blobs could be written at a paced rate, or synced in small parts so that a vote's sync never waits for more than one. A key directory on another disk would keep the vote journal apart, but not the block log.

**Test.** `lasting_slow_syncs_exempt_a_server_and_one_stalled_sync_does_not` covers only the rule, and none shows the stall. The simulation delays each sync by a fixed time and has no queue, and a needed server with syncs of 200 ms passes there.
