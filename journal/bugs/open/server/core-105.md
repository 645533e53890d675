# core-105: the time to end an outage grows with the views that failed during it

**How it shows.** If a quorum is connected but cannot finalize, as with f servers down and one more with a wrong clock, about 600 views fail each hour. In a model-run test with 4 servers on loopback, the first block after a server's return took 1 to 5 s
after 100 to 250 such views, 10 s after 1,340, and 34 s after 5,560. That server shows `active` meanwhile. It was not measured with 40 servers.

**Cause.** The engine needs a nullification for each view since the last finalization, and each peer answers 64 of its queries a second.

**Options, not built.** All change voting or the budgets of peers.

| Option | Cost |
|---|---|
| A larger budget for those queries | A Byzantine peer gets it too. |
| Longer timeouts after many failed views | The view that is running at the outage's end takes longer. |
| One certificate for a range of views | A change of the consensus library |

**Test.** None. It needs thousands of views, which take minutes.
