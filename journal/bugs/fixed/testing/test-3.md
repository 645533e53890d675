# test-3: CI had one kind of network

**Found by** a model's comparison of the tests with the bugs that model-run tests had found. Most of those needed a slow link, a long slot, 40 servers, a period's end or two faults.

**Cause.** The test clusters' defaults are the fastest settings, and few tests changed them.

**Fix.** Other fixes had brought slow links between mixes, to the servers and for a registration. No test ran 40 server processes, took a send through a slot of 10 minutes beside a fault,
or combined faults of two roles on real processes.

| New test | Setting | Requires |
|---|---|---|
| `outage::combined_faults::forty_servers_...` | 40 servers. 13 and a relay are killed, and then a 14th is paused | A registration on 27 shares, a receipt of exactly the 27, a refusal and a stale fetch, and service after the resume without the refused note |
| `outage::combined_faults::default_slot_...` | Slots of 10 minutes and a round trip of 0.6 s. A server, a relay and the mix of the next two slots are dead | The send is accepted for the first slot without that mix |
| `replay::slots_of_5_s_...` in `qcf-lab` | Slots of 5 s and periods of 20 s. The leader and a mix are dead across a period's end | All 70 sends are saved, and P1, P2, P5 and P6 hold |

All three passed at once, so they found no new bug.

**Cost.** The first two take 45 s together on 2 cores, and the third about a minute, beside other tests.
