# What the engine's messages and the peer connections may cost

The network library of the section Connections was later replaced; see [peer-connections.md](peer-connections.md).

## Forged certificates stopped the network

**Problem.** After a restart of all 7 servers, two that forged certificates stopped all receipts until the trace ended, 75 s later.

**Cause.** The engine reports a peer to block, without a reason. One of its reasons is unsound for us: it accuses the leader that this server elected when another block is notarized, and a lagging server elects by outdated penalties. We had therefore ignored every accusation against a server that was elected by a guess, and after a restart that was every server. Each forgery cost a pairing check, and the engine reads certificates before votes.

| Option | Why or why not |
|---|---|
| Narrow the exemption | Any exemption can be earned, and then covers forgeries too |
| Tell the accusations apart by which clone of the blocker makes them | Depends on the order of clones inside the library |
| A CPU budget for each peer | 13 liars would spend theirs for ever, and an honest burst after a pause needs a large one |
| **Ignore every accusation, and block on our own evidence** | Chosen. A certificate is verified as it leaves our queue, where its sender is known, and the engine's own check then hits a cache. |

| One engine; CPU time by the meter, in pairing checks | Before | After |
|---|---|---|
| 100 forged certificates from a server elected by a guess | 106, not blocked | 1, blocked |
| 40 forged votes in status responses | 42, not blocked | 1, blocked |
| 10,000 votes from one peer, then a quorum's | The quorum's votes were dropped | A certificate |
| An honest server, wrongly elected, whose view ends with another block | Blocked | Not blocked |

With real processes at 100 ms, 7 restarted servers of which 2 forge resumed in 2.5 s, and in 2.3 s without liars (one run each, unoptimized build, busy machine).

**Wrong guess.** Dropping a certificate whose subject is in the cache looked free. But the engine ignores a resolver response that it did not request, so a liar could put a valid certificate into the cache and so hide every honest copy. The filter passes on the cached certificate instead.

**Set aside.** One invalid signature in a batch costs a check for each vote, about 38 ms at 40 servers. Bisecting on aggregates would be cheaper, but two signatures can cancel, and each liar can do this only once in 30 s.

## A new engine gave up honest leaders

A test of something else failed because an honest server had been excluded in view 2. A new engine has no activity on record, and skips a leader that it has not heard as soon as it has heard a quorum. Every start creates a new engine, so after a restart of all servers the leader with the slowest vote lost its turns. Disabling the engine's skip policy would also lose its quick reaction to a leader's own nullify vote. So each new engine receives an unsigned vote of every peer for an unreachable view, which it counts as activity and then ignores.

## Scaled timeouts

The simulation found two more ways past the 3 s, both after a slow spell had multiplied the timeouts.

- The factor halved only every 256 commits, so 10 s after the network had healed one crashed leader still cost over 3 s. The factor now follows the slowest of 16 times from a notarization to its finalization. The length of a whole view would not do: it includes the idle wait, so the factor would fall under load and the next idle view would fail.
- Heartbeats were scaled too, so a restarted server took an honest leader with a higher factor for dead. They now keep their interval, and count as activity for the engine's own limit of silence.

## Connections

By its source, the network library limits only the number of messages. Each may have 5 MiB, a channel's queue holds 16,512 for all peers together, and 2,048 may wait for a peer that does not read. It also admits 1,024 unfinished handshakes, and then refuses honest ones.

We considered our own transport on the library's encrypted streams, and kept the library for its dialing and reconnection. A wrapper around its handshake adds the limits. A buffer carries the permits for its bytes, so that memory is counted until the last reader drops it, in whichever queue it waits.

The first read rate, 512 MiB a second divided by n, came from the cost of decryption alone. It let 13 peers send 1.4 Gbit/s, more than the link, and is now 96.

### Dials that collide

On 40 separate machines, the first receipt came 8.8 s after a restart of all, and the fence lifted after 3 to 6.5 s. With 13 liars it needs a response from every honest server, so the slowest of 351 connections decides. The library refuses a peer's connection while it dials that peer and for a cooldown afterwards. A handshake takes 2.5 round trips, so most pairs refused each other repeatedly. No local test showed it, because the lab delays messages above the transport.

| 27 peer networks in one process, behind proxies with a 100 ms round trip; three runs | Median server connected to all | Last |
|---|---|---|
| Both sides dial, with a cooldown of 500 ms | 7.6 to 7.9 s | 11.5 to 17.3 s |
| The lower key dials, with a cooldown of 250 ms | 2.0 to 2.2 s | 2.2 to 2.4 s |

Starting the 27 took 1.7 s of each figure. The two changes were not measured apart. Dialing in one direction only would strand a pair of which one has an outdated address, so both dial for 0.4 s after every 2 s.

In two runs on the 40 machines, which also had the replica's smaller budgets, the first receipt then came 1.3 and 2.9 s after the restart. In the second, three faulty leaders followed at once.

**Left.** The first servers to lift their fence time out the current view before the last can vote, so a restart of all can cost one honest leader its turns. Excusing that view would change the agreed penalties.

## Consecutive faulty leaders

The goal was that no 13 servers stall receipts for over 3 s. It holds for what they send, and not for a run of their views. In the simulation at 100 ms, with leaders that vote for a block and withhold it:

| Faulty leaders in a row | Servers | Longest stall |
|---|---|---|
| 4 | 13 | 2.67 s |
| 13 | 40 | 7.97 s |

A leader can also propose a valid empty block just before the timeout, which costs almost as much and earns no penalty. No option removes this, and none was built:

| Option | Why not |
|---|---|
| Another order of leaders | Any order has 13 views in a row with at most 13 leaders, and an attacker can seize those |
| One order for a whole epoch | About 94% of the sets of 13 would never have a run of 5, but the others would have one in every rotation. It also changes the agreed state. |
| Shorter timeouts after a failed view | An honest view needs 2 round trips with no slack at all, so 13 views and the next block still take 3 s. The slack is what keeps honest leaders from being excluded. |
| No idle wait in the timeout while records wait | 6 round trips become about 4.5, so 3 s takes 6 or 7 views. A liar could send records to the voters and not to the leader. |
| Suspecting slow leaders locally | Patient liars have a clean record until their run |

A bound below f + 1 views needs leaders that cannot be predicted or that propose in parallel, which is another engine, and is then still only a probability.

## Settings

`vote_routing = "collectors"` and `dissemination = "whole_blocks"` were one operator's choice, although they work only if all agree and were never run against lying collectors. Making them agreed parameters would change a stored format for two patterns that lose at the reference size, so they are for the lab alone. `round_trip_ms` stays local: with 1, 20, 200 or 10,000 ms at 2 of 7 servers, the others keep within every limit of the simulation.
