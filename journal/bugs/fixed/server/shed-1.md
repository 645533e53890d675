# shed-1: free requests used up a lagging server's reserve

**Found by** a model's review of [storm-1](storm-1.md), by reading.

**Cause.** A server whose event loop lags serves 50 requests a second, whatever they are. In a storm it is offered 185 reads and 185 terms of syncs a second, which need no work, beside about 75 requests of sends. So sends got a sixth of the reserve (computed).

**Fix.** Reads, the terms of syncs and direct sends each have a reserve of 50 a second. The class follows from the kind of the request. A sync asks for its terms in the same way with a note and without, and its upload is never shed.

**Cost.** A lagging server serves up to 150 requests a second, of which 50 are reads, as before.

**What remains.** A deliberate flood can still use up the reserve of sends at a server that already lags. Their clients then ask another server.

| Option | Problem |
|---|---|
| Charge only requests with valid work | A send starts with its terms, which bring the beacon of its work, and so cannot have any. Verifying first is also the cost that shedding saves |
| Prefer the uploads that hold a note | A relay would see which ones are refused |

**Test.** `reads_and_syncs_leave_the_reserve_of_the_sends`.
