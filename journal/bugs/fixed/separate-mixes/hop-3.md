# hop-3: one failed write and one failed read erased an acknowledged envelope

**Found by** a model's reading of `DataFile::run_change`, and then a model-run test on real processes.

**How it showed.** An entry held an accepted send. The write of the next envelope and the following read failed once each with EIO. The mix carried on, and the first send ended `unknown`. With only the write failing, it was saved.

**Cause.** After a failed write, one failed read counted as a bad sector. The block was overwritten with zeros, unlogged. A server repairs its other frames from peers, but a mix has no second copy.

**Fix.** The rule of a mix's reads applies to the erasure too: the block must fail a second read after a successful sync. The erasure is logged.

**Not chosen.** A mix that never erases would exit at each upload to a slot with a real bad sector. So a block that fails a write and two reads, on a volume that syncs between them, still counts as bad even if it would have recovered.

**Cost.** One sync and one read for each bad block that is erased.

**Test.** `transient_write_and_read_errors_erase_no_acknowledged_envelope` in `qcf-mix`. It was seen failing without the fix.
