# uplink-1: with f servers down, one more whose whole link has 200 kbit/s stalls the blocks

**How it showed.** In 5 of 5 model-run tests with 4 servers, before the servers mixed. Blocks came in bursts, with pauses of a minute and more.

**Cause.** Without any client, that server sent 190 to 260 kbit/s, most of it to relays. Votes have no priority over responses to relays. With only its peer traffic at 200 kbit/s, or everything at 500, the network kept its pace.

**State.** [Pacing](../../../decisions/bulk-pacing.md) covers only the traffic between servers. No fix for the responses has been tried, and the case has not been run again. It has no test: the simulation's uplink carries no responses to relays. The link is below the documented minimum of 0.5 Mbit/s.
