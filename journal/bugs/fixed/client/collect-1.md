# collect-1: collecting N receipts wrote O(N²) bytes

**Cause.** Each receipt had a commit of its own, and each commit rewrites the profile's manifest, which has an entry for every row.

**Fix.** One pass stores all its outcomes in one commit, through `record_events`, above the interface of `send/path`. A call that ends before it loses nothing, since a receipt can be collected again.

**Not chosen.** Batches of a fixed size stay quadratic. A manifest in several parts changes the stored format.

**Open.** A repeated upload still has two commits of its own. The cost of fetching 1,000 open requests was not examined.

**Test.** `commit_count_of_a_collection_does_not_grow_with_its_receipts`; it was not run without the fix.
