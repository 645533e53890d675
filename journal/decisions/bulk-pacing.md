# Keeping bulk data from delaying votes

## Problem

On slow links, votes waited behind slices and hops for up to minutes ([limits-1](../bugs/fixed/server/limits-1.md)). They wait in three places: behind a frame of 340 kB, in the socket's buffer, and in the queue of an uplink or downlink that all connections share. Nobody tells a server its link's rate, and it can change.

## Options

| Option | Verdict |
|---|---|
| `TCP_NOTSENT_LOWAT` alone | It covers only the socket. A slice takes 4 s at a third of 2 Mbit/s. It is kept for a link that has just become slow. |
| A second connection for votes | It leaves the shared queue, which TCP fills. Not built. |
| A configured rate | A default is wrong for either a slow or a fast link. Not built. |
| One window for the server, driven by all peers' delays | 13 faulty peers could shrink it. Not built. |
| **Fragments, and a window for each connection that follows their delay** | Chosen |

Each connection keeps two limits: its own, and one for the uplink, which it divides by the number of connections that are sending. So a broadcast to 39 peers does not start with 39 windows that each filled the link alone. Messages under 16 KiB pass the window, so queries, attestations and most gossip never depend on it.

## Tuning

The tests of `send_window.rs` model a link with an unbounded queue. The hard part is to tell a queue from jitter, since a window that shrinks for jitter starves mixing. The columns give the longest wait of a vote beside 39 connections on an uplink of 2 Mbit/s, and the used part of 50 Mbit/s when a round trip of 20 ms changes to a random one.

| Rule | Wait | 20 to 100 ms | 0 to 300 ms |
|---|---|---|---|
| Shrink when the smoothed round trip is late | 463 ms | 0.7% | 0.1% |
| Shrink after 8 late ones in a row; the base is the lowest round trip | 340 ms | 39% | 0.1% |
| The same; the base is the lowest maximum of four | 2,055 ms | 42% | 11% |
| **The same after 5 late ones** | 431 ms | 25% | 18% |

With up to 6 connections, or at 10 Mbit/s or more, the wait stays under 250 ms and the link is over 80% used.

At first the window grew by only a quarter in a round trip once the delay exceeded 12 ms. On a busy host that was always so, and a new connection sent 0.3 MB in its first second. It now doubles until it has shrunk once.

The connections of one uplink drifted apart, until one had 0.4% of it. A tolerance that grows as the window shrinks, and an additive increase, each left a connection under 5%. Now one with under a third of its server's largest window tolerates 150 ms, and each gets over 10%.

## Cost on fast links

The lab's `peak` at scale 0.15 ran for 40 s, with 7 servers on four shared cores, slots of 10 s and a round trip of 100 ms. Each row is one pair of runs, made before those two changes. The table gives the median time from a slot's end to the receipt.

| The cores | Before | After |
|---|---|---|
| Had time to spare | 4.7 s | 4.5 s |
| Were busy with other work, more so in the run after | 4.7 s | 8.0 s |
| Also ran simulations | 5.6 s | 8.7 s |
| Ran both versions at once, and were saturated | 16.9 s | 17.3 s |

A server used 0.20 cores in both versions of the third pair, and sent no more bytes. A new connection needs six round trips for its first slice, like TCP's own slow start. The storm at full size has not been repeated.

## What remains

- A faulty peer can acknowledge early. Its connection is then limited by TCP alone, and can fill the uplink's queue with the blobs that it asks for.
- One server can still lag at 2 Mbit/s ([links-201](../bugs/open/server/links-201.md)), and distant transfers are slower ([links-204](../bugs/open/server/links-204.md)).
- Responses to relays are not paced ([uplink-1](../bugs/open/server/uplink-1.md)).
- A server that lacks a notarized block asks three more peers every two round trips, until each has a late response.
