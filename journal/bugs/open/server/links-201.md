# links-201: with every uplink at 2 Mbit/s, one server can lag for half a minute while slices are appended

**How it showed.** In model-run tests of the fix of [limits-1](../../fixed/server/limits-1.md), with 4 servers on real processes. The other three keep committing. One server commits nothing for 13 to 33 s, which fails the script of limits-1 if it is the observed one. If another server is killed meanwhile, all blocks stop for 11 to 26 s, and sends are refused. It was not seen at 10 Mbit/s.

**Cause.** Not established. The lagging server lacks a committed block with a slice, and its fetches then compete with further slices. Why its own copy of that slice is so late is unknown.

| Tried | Result |
|---|---|
| Large gossip precedes large responses. Leaders wait for stragglers eight times as long as the quorum took, less 5 round trips. | A server lagged in 6 of 6 runs. |
| A fair share of the uplink for each connection. In the model of a link, one had got as little as 0.4%, and now gets over 10%. | A server lagged in 2 of 3 runs. |

All three changes are kept.

**Leads.** The model has no TCP, whose own congestion control may starve a connection after losses. A voter drops an incomplete proposal after 8 views, so a late copy cannot complete it, and the whole block is fetched from several peers. Fetched blocks wait behind gossip and behind parts of blobs.

**Test.** None. The simulation's uplink is fair and loses nothing.
