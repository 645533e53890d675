# weak-1: beside 13 silent servers, one that loses over half of its time slows every block (open)

**How it shows.** In model-run tests at full size, blocks took 0.3 to 0.4 s once a needed server had lost about two thirds of its time. With slots of 1 s, up to 0.5% of 500 sends a second were then refused.
It is what remains of [storm-1](../../fixed/server/storm-1.md). [The decision](../../../decisions/weak-quorum.md#what-stands-in-the-way) has the causes and the next fixes to try.

**Test.** None. It needs `benchmarks/weak_quorum.py` on 40 machines.
