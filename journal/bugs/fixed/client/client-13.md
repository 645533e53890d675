# client-13: at 32 kbit/s, a fetch of six mailboxes or more was mostly stale

**Found by** a model-run test of the client.

**How it showed.** Up to 16 connections shared the link, and each allowed for 32 kbit/s of its own, so they missed their timeouts while bytes arrived.

**Cause.** Nothing tied the number of connections to the link.

**Fix.** `read/admission.rs` starts a download only beside one other once a connection has shown a slow link, and repeats those that fail one at a time.

| Option | Verdict |
|---|---|
| One meter for all connections | Not built. One relay could then move the timeouts of another's connection |
| Only the repeats | Fresh, after 131 and 164 s for 16 mailboxes that need 90 s. A call with a time budget never gets to its repeats |
| Only the limit | With a long round trip, all downloads have started before the first byte arrives |
| **Both** | Chosen |

The downloads that start before the link shows its speed still compete. In the simulation, ten calls of 25 s delivered 8 to 18 of 20 replies; the first guess was that they would deliver all.

**Cost.** Below about 100 kbit/s, two downloads run at a time. An outage on such a link can cost two more timeouts.

**Tests.** `tests::shared_link::fetch_of_many_mailboxes_is_fresh_at_32_kbit_per_s` and `fetches_with_a_time_budget_reach_every_mailbox_at_32_kbit_per_s` in `qcf-client`. The simulation got a handshake for them: without a measured round trip, its hedged calls filled the link.
