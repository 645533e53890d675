# Overload

Reads later got a queue in place of refusals; see [read-queue.md](read-queue.md).

## Problem
With saturated relays the storm gave 6.6 / 33 s and 24 to 33 calls for each fetch ([storm.md](../measurements/storm.md)), and `ramp` took 13 s to recover. `benchmarks/overload.py` reproduces both on 7 local servers, by confining the servers' cores or shaping the relays' link. With the code, it points to three causes:

1. Nothing refused work until a memory budget of several seconds was full, so every operation waited in the same growing queues. Cancelled requests were already dropped at every hop.
2. Hedging delays were fixed multiples of the configured round trip. Once a queue passed 0.2 s, every client hedged, and each hedged submission is gossiped again.
3. A relay's 429 counted as a failed relay and then as a dead server, so one refusal led to 3 relays times every server.

## Design
The relay refuses new operations and never admitted ones (`docs/reference/transport.md`). It acts on medians over the servers, so a client can believe it and back off at once, while a server's own claim of overload is still passed over like a dead server. The limit is on concurrency, so that a growing queue slows arrivals before the next measurement.

## Result
A quiet 32-core machine, development profile, 100 ms, old (5237404) and new (637af3d) in turn, three runs each, with the four cases side by side. Goodput is completions a second during the overload. Waits are those of successful operations. Recovery ends with the last second whose p99 is over 1 s for a fetch or 3 s for a whole send; the trace ends at 20.

| Case | | Goodput | Wait p50 / p99, s | Median calls | Failed or stale | Recovery, s |
|---|---|---|---|---|---|---|
| `fetch 260 --relay-mbit 1000`: 1.3x of about 200 | Old | 138 to 140 | 7.8 to 8.4 / 18 to 19 | 19 | 0 | 16 to 17 |
| | New | 175 to 176 | 3.3 to 3.5 / 17 to 18 | 14 | 130 to 141 of 5,200 | 7 to 8 |
| `fetch 400 --relay-mbit 1000`: 2x | Old | 109 to 110 | 24 / 41 to 43 | 21 to 22 | 625 to 802 | 20 or more |
| | New | 159 to 168 | 7.0 to 7.8 / 19 to 20 | 18 | 2,160 to 2,217 of 8,000 | 15 to 16 |
| `fetch 700 --duration-s 15`, servers on 2 cores: about 2x | Old | 97 to 167 | 24 to 26 / 46 to 50 | 24 to 25 | 966 to 3,303 | 20 or more |
| | New | 318 to 343 | 3.6 to 4.4 / 18 to 19 | 10 | 1,188 to 1,696 of 10,500 | 12 to 13 |
| `send 2800 --duration-s 10`, servers on 2 cores: about 2x | Old | 0 to 345 | 9 to 21 / 20 to 28 | 14 to 19 | 14,424 to 26,969, of which 5,167 to 13,455 unknown | 18 or more |
| | New | 1,242 to 1,322 | 3.5 to 4.0 / 13 | 8 | 2,931 to 4,342 of 28,000, all refused | 4 to 5 |

The new call counts include the calls that a relay refused, which reach no server. In the old send runs the hedging also overloaded the load generator, which started sends up to 4 s late at p99.

**Costs.** A fetch gives up after 18 s of refusals, where it used to wait for 40 s or more, so more fetches fail on the shaped link. Fetches recover slowly because the refused ones keep the path full until they are served or give up. A step from idle to twice the capacity admits about 2 s of excess sends before the limit starts.

## Steps and wrong guesses
One run each, mostly on a machine at a load near 100, so only large differences mean anything.

| Step | Result |
|---|---|
| Servers refuse new sends themselves, by the latency of finished submissions | No better than before: a stalled chain finishes none, so there was no signal |
| The same, by the mean age of waiting requests | 2,400 sends/s on 4 cores: 10,468 unknown became 0, but goodput settled at 350 of about 1,200. A sealed refusal costs as much as an answer, and a client must hear five to believe them |
| Gateways report that age, and relays refuse | Goodput 1,021, 8 calls, recovery 5 s. The client has to mark its sends; shedding every operation instead would stop reads whenever blocks are slow |
| Relays limit by probe delay, and always admit 8 first requests in progress (9c9aab3) | Quiet machine, shaped link: goodput 155 at 1.3x and 140 at 2x, with admitted fetches that took 14 s or more. We blame heads: one ends long before its pages are requested, so every free slot admits several fetches |
| A minimum rate instead; 3 reserved requests for each admission; the limit held for 3 s; one request for each retry instead of 4 | 176 and 162. These four were not measured separately |

Not measured by themselves: the tripled hedging delays, and the rule for a late timer. Not measured at all: a saturated relay CPU after the last step (406 fetches/s at 1,000 offered before it), and overload with a connection for each phone, since the lab shares connections.

Set aside on paper: a rate limit (it integrates its error, and the signal is 0.3 to 1.3 s late); HTTP/2 pings as probes (they overtake queued responses); the write delay of client connections as a signal for the whole relay (one slow reader could then make it refuse everyone).

## Bytes against liars
A server that had only shown a head got two pages, and after a forgery up to eight servers got one each. Now one page in ten is requested until a page verifies or the download stalls. In the client's simulation (40 servers, 500 fetches, virtual time), as p99 of the bytes beyond 1.1 times the records and p99 of the wait:

| Records | Forging servers | Before | After |
|---|---|---|---|
| 580 | 2 | 166 kB, 450 ms | 78 kB, 450 ms |
| 580 | 13 | 427 kB, 460 ms | 340 kB, 590 ms |
| 5,500 | 2 | 152 kB, 490 ms | 68 kB, 490 ms |
| 5,500 | 13 | 674 kB, 490 ms | 500 kB, 570 ms |

The waits against honest, dead, silent and withholding servers moved by 50 ms at most. What remains is one page for each liar that is asked. A first page of 32 records would cut that to 14 kB, but adds 3 kB and a call to every honest fetch, whose excess in `storm` is already 15 kB.

## Bytes of a tiny fetch: the goal is missed, on purpose
The aligned cursor costs up to 10.2 kB of the 16, and no encoding avoids it: a response whose size depends on the exact cursor reveals that cursor. The rest is padding. Computed for 0 to 29 new records and a uniform cursor, without the 4.2 kB of gateway keys that a real connection adds:

| Format | Excess p50 / p99, kB |
|---|---|
| Today: heads of 3 kB, pages padded to 32 records | 16.6 / 25.6 |
| Today's format, with the tail requested 8 records at a time | 13.3 / 19.1 |
| Heads of 1.5 kB, pages padded to 32 records | 13.5 / 22.9 |
| Heads of 1.5 kB, pages padded to 8 records | 9.4 / 15.4 |

Only the last reaches the goal. A download starts at a multiple of 32, so its size then shows the relay two more bits of the mailbox's length in every fetch. Lengths are public, so that helps the relay, which knows the network address, to name the mailbox. It also changes sizes that the published vectors pin. We kept the padding.
