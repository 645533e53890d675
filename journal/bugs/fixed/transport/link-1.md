# link-1: in an outage, a fetch on a slow link took minutes

**Found by** a model-run test of a lead.

**How it showed.** Every fetch ended stale, but late, and kept the link full meanwhile. With f + 1 servers killed, at a host load of 90 to 220, one run each:

| Link | 7 servers, before | After | 40 servers, before | After |
|---|---|---|---|---|
| Fast | 13 s, 105 kB | 13 s, 111 kB | 13 s, 212 kB | 13 s, 212 kB |
| 128 kbit/s | 55 s, 365 kB | 19 s, 127 kB | 73 s, 657 kB | 25 s, 219 kB |
| 32 kbit/s | 121 s, 438 kB | 42 s, 139 kB | 180 s, 649 kB | 64 s, 232 kB |
| 32 kbit/s, round trip of 6 s | 319 s, 347 kB | 95 s, 76 kB | 316 s, 394 kB | 202 s, 235 kB |

A later model-run test, with 7 or 21 mailboxes and 7 servers at 32 kbit/s, measured 46 to 130 s and 182 to 518 kB, against 139 to 173 s before.

**Causes.**

- Once every server had been asked, the next round followed the wall clock. Its responses stopped the timeout, so a slower link got more rounds.
- A download without a fresh checkpoint was repeated if the link had been busy for 2 s, since the other downloads might have starved it. An outage then cost three timeouts.

**Fix.** Those rounds do not count the time in which responses arrive. Time in a relay's queue still counts, so recovery on a fast link is unchanged.
Once more than f servers have answered `NoQuorum`, only a download that lacks records or any checkpoint is repeated. A relay's report does not suffice, since it may be false.

**Wrong guess.** The lead blamed only the first cause. With that alone fixed, the simulated fetch still took 118 s, against 28 s.

**Cost.** On a slow link, a fetch does not notice a quorum that returns after its first timeout, and reads up to two mailboxes fewer in an outage.
If f servers or fewer answer within the timeout, the repeats remain.

**Tests.** `fetch_without_a_quorum_makes_no_more_calls_on_a_slow_link_than_on_a_fast_one` in `qcf-net`, and `outage_on_a_slow_link_repeats_no_download` in `qcf-client`.
