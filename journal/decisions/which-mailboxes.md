# Which mailboxes a fetch reads

## Problem
Commit 2f3b8f5 read one mailbox in each fetch, so that servers could not link two, and became complete in a
[round](completeness.md). People do not fetch in rounds.

| Steps | Result |
|---|---|
| A reporter with one anonymous request fetches every 30 days, as her guide allows | Every other fetch skips her own mailbox. A tip and a takeover notice are deleted unread |
| She has 20 requests, and her app fetches daily | 5 of 20 replies are lost |
| Two fetches | `fresh` without a reply that was saved before the second began |

The checks missed it because they encoded the design and not the promise: both the kill test and the promise check asked a fresh
fetch only for the mailbox that it had read. With the promise as the rule, the two stored records of passing runs have 3 and 7 violations.

## Options
| Option | Verdict |
|---|---|
| Keep rounds, and always read the own mailbox too | Still loses replies: 20 requests need 20 fetches. And it links as much for each pair |
| Read everything at every wake-up | Each reply mailbox costs a connection, heads and an aligned page 48 times a day, and gives the servers 1,500 close pairs in a month |
| Spread one fetch over minutes | Divides the servers' signal by 4.5 at a minute, since noise grows with the root of the window, but nobody waits, and a phone has 30 s |
| **`fetch` reads all within 3 s; `sync` reads the own mailbox and what is due** | Chosen. `benchmarks/fetch_closeness.py` gives the cost, which `docs/reference/reading.md` publishes |

I expected repeated fetches to be the leak. On the reference network the *first* read of a reply mailbox is worse than a month of
daily fetches (0.10 against 0.04), because it can be singled out. On a network of 20,000 users, 31 fetches give 0.89.

## Details
- *What time is it?* A sync could compare due times with the device's clock and skip the network. A clock that stands still would then
  lose replies in silence, so it uses the first checkpoint. A source with nothing due pays one connection for that.
- *The shortest due delay is 15 minutes.* With a plain exponential, a mailbox can fall due during the fetch that checked it, and a healthy fetch ends stale.
- *One allowance, several downloads.* First come, first served lets a flooded own mailbox, which always starts first, take all of it.
  Equal shares leave a desk with one open request less than its peak hour. So the own mailbox gets seven eighths.
- *Expired keys* keep exit code 5, which scripts know. The text and the table of exit codes now say that no retry helps.
- *The page* took the list of unreported messages, so `qcf fetch` said "0 new" for a tip that nobody had seen. It now leaves that list alone.
- *The proxy* is checked where a client meets a profile, not in the command line. That also stops a watch which was started earlier without it.
