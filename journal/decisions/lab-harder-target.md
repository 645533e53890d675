# Modelling the harder target in the lab

## The problem

The lab's backlog held sends and no cover. After 7 days at 10 million users a mailbox has about 1,060 sends and 8,064 cover records, so a
fetch in the lab was a fraction of a real one. The lab also had one link for its emulated phones, one round trip between servers, and nothing
that said when the lab itself was the limit.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Where is the cover's rate? | The generator computes it from the default settings and writes the number into the trace. A trace without it has no cover, as before. | A keyword that the replay resolves: one trace would mean different loads in two builds. |
| How is cover stored? | As a count and a duration, at even intervals | One entry for each record: 66 million of them at full size, in every shard and server. Poisson counts: they vary by only 1% after a week. |
| How does `--scale` shrink a network? | It keeps one mailbox in 2^k. A reporter has the summed weight of 2^k consecutive ranks. | Fewer users alone: the mailbox count is a power of two, so a download is off by up to a factor of 2. A Zipf model with fewer reporters: at one mailbox in 64 its harmonic number is 6.95 in place of 11.1, so each gets 1.6 times too much. |
| Where do the regions' delays apply? | To each message, in the sending server, in order of due time | The earlier FIFO queue: a message for a distant peer would delay those for near ones. Shaping packets: it needs root, and one thread forwards them all. |
| What is the floor? | Three round trips of the phone's link, one from the relay to the nearest server, and the records with their TCP and IP headers | Four round trips of the link: the fourth is between relay and server, so that adds 0.5 s on the slow link. |
| When is a phone's host the limit? | When a thread of the process waited in a run queue, or the link delivered packets late | The host's CPU use: phones have a higher priority, so a busy host need not delay them. |

The thresholds of the warnings are judgement. They were not calibrated on an idle machine, where a phone's own threads may also wait for each other.

## Measurements

All are from debug builds on one shared machine with 32 cores, at a load of 90 to 600.

| Check | Expected | Measured |
|---|---|---|
| The slow link, with UDP between two namespaces | 600 ms, 1 Mbit/s less the loss, 2% | 600.7 ms at least; 0.988 Mbit/s; 2.43% and 2.33% of 3,000 packets |
| A server 600 ms from a quorum that is 20 ms apart commits later, on one host | 290 ms | Medians of 283 and 291 ms |
| The same with several `host` processes on that machine | 290 ms | 281 and 295 ms |

Each profile ran with `--scale 0.001 --servers 4 --seed 1 --reference-phones 3` and `--direct-backlog`. The three ran at the same time. Every
report warned about both the generator and the phones' host, so these times show that the profiles work, and are no baseline.

| Profile | Emulated phones, median / slowest | Their floor | Records; bytes on the link | Violations |
|---|---|---|---|---|
| `shutdown` | 34.3 / 38.7 s | 26.3 / 27.3 s | 2.95 / 3.08 MB; 3.69 / 4.08 MB | One of P6: registrations stalled for 15.7 s from 114 s |
| `alert` | 0.94 / 1.07 s | 0.42 / 0.43 s | 58 / 64 kB; 118 / 127 kB | None |
| `eviction` | 32.7 / 33.9 s | 26.2 / 26.3 s | 2.94 / 2.95 MB; 3.49 / 3.63 MB | None |

In `eviction`, the first write came 5.7 s after the quorum's return, and all servers voted after 1.8 s.

All three clusters had their longest gap in receipts outside an outage between 115 and 117 s, so the machine is the probable cause of the violation. A repeat of `shutdown` had none, and took 33.7 / 35.7 s for 3.03 MB.

The baseline of c5475ac7 has not been measured, and no profile has run at full size.
