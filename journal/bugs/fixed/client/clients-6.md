# clients-6: the work of the next note has the beacon of the previous one

**How it showed.** A model-run test of 0dcaf61f saw about every second sync of a full queue send nothing.

**Cause.** A stored pool kept its beacon after its last solution was taken, so new work was valid for only 40 to 50 minutes.

**Fix.** An empty pool takes the current beacon.

**Cost.** None.

**Test.** `each_sync_after_the_first_sends_a_note`.
