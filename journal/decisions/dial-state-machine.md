# Dialing as a state machine

## Problem
`dial_candidates` was one `select!` loop over eight mutable variables. Its timers were in three files, and it learned of a proxy's progress through a notification that all dials shared.
Its only tests used real sockets and took up to a minute each, so each fix covered one order of events: [circuit-2](../bugs/fixed/transport/circuit-2.md) caused [upload-4](../bugs/fixed/transport/upload-4.md), which left [retool-1](../bugs/fixed/transport/retool-1.md).

## Design
`transport/dial/race.rs` decides without I/O, as `core/hedge.rs` does. Its inputs are a dial's stage, a dial's failure and one timer. `connector.rs` runs its actions.
`progress.rs` has the one idle timeout of a dial, and `timers.rs` every value. A `Route` holds what differs between a direct connection and an anonymity network,
so another kind of proxy or TLS needs a `Route` and calls of `DialProgress::run_stage`, and no change of the race.

## Options
These were judged by reading, and only the chosen one was built.

| Option | Verdict |
|---|---|
| One length for the idle timeout of every stage | A circuit needs 30 s, and a hung proxy must be reported after 12 s. So there is one timer, and the stage gives its length. |
| The idle timeout inside the race | Concurrent calls share a dial. Each would time it from its own start, so overlapping calls could keep a stalled dial alive. Status probes and shared pools have no race. |
| One deadline for all races of a call | At a round trip of 6 s in an outage, two handshakes, the search for a third relay and the return take 69 s. So each verified handshake starts a new race, five at most. |
| Keep the late dials running when a relay is left | It saves 3 s in an outage. But behind a proxy the honest relay would get no new circuit, and the operation would stay with one that hides servers. |
| Time a direct dial from its TCP connection, as behind a proxy | It saves a second dial at round trips above 200 ms, but adds two round trips to every failover from a paused relay |

## What changed on the wire
The delay between dials stops growing at 1.6 s, and behind a proxy grows by 1.2 s at most. It doubled without limit. From the simulation, with a round trip of 10 ms; the old values are computed:

| Paused relays before the working one | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Direct, before | 0.4 s | 1.2 s | 2.8 s | 6.0 s | 12.0 s |
| Direct, after | 0.4 s | 1.2 s | 2.8 s | 4.4 s | 6.0 s |
| Behind a proxy, before | 2.0 s | 6.0 s | 12.0 s | 14.0 s | 18.0 s |
| Behind a proxy, after | 2.0 s | 4.4 s | 7.7 s | 10.9 s | 12.0 s |

At a round trip of 6 s, a direct client with over five relays now starts one more TLS handshake before its first has ended.
A proxy that does not greet is reported after 12 s instead of 10 s, which leaves the step no time for a second attempt of 10 s.

## Wrong guess
That the change would delete about 300 lines. The I/O files shrank, but the state machine with its types and comments is larger than the loop, so the code grew.

## Tests
`dial/tests.rs` runs four properties on 5,000 seeds each, in under 0.1 s: a race connects exactly if a relay works, a serial proxy only delays it, a stalled first circuit is replaced,
and a failed proxy is blamed. The tests with real sockets in `qcf-relay` remain, and cover the I/O.
