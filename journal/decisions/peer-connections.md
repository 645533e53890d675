# Who manages the peer connections

**Problem.** Three faults had one cause: the network library holds one reservation for each peer, and keeps a connection until a read has waited for 60 s.

| Fault | Effect |
|---|---|
| A host loses power, so no reset is sent, and restarts | Its peers refused it while they held the dead connection: 25 s, or 60 s at a new address |
| One server's dials time out, and the other direction works | It refused the peer during each dial. 10 of 12 pairs did not connect in 55 s |
| One of 4 servers is paused for 50 s at 150 sends a second | Its sockets held 2,500 gossip messages of each peer, which it read at 256 a second ahead of every current vote |

| Option | Verdict |
|---|---|
| Keep the library, and add a short read timeout in our wrapper | On paper: it ends the third fault, and leaves the first at the length of that timeout and the second as it is. It needs frequent pings, and the library blocks a connection on which three have queued (`promise-check.md`). |
| End the old connection from within the wrapper, once a new handshake completes | On paper: the library refuses the peer before the handshake, so the wrapper would have to overrule it and then race with its tracker |
| Detect a pause by a jump of the clock, and reconnect | It misses a partition, whose backlog waits at the sender |
| One connection for each direction | No arbitration at all, but both servers must be reachable, which a replacement on a temporary address is not |
| **Our own dialing and queues, on the library's handshake and encryption** | Chosen. `engine-messages.md` had kept the library for exactly its dialing and reconnection, and had then needed alternating dial directions to work around both. That heuristic is gone. |

Both servers dial, and both accept. The hard case is a new connection beside an old one: a crossing dial and a dead connection look the same, and if each server closed the one that it saw first, both could be lost. So neither is closed. Both are read, messages go to the newest, and they move to the lower key's as soon as a frame on it shows that it works. The other then gets no keepalives.

Received messages now wait in one queue with backpressure. The library had one for each channel, which dropped messages when full and could pass a proposal ahead of its records.

A recorded first message has a valid signature, and clocks may be wrong by any amount, so its age proves nothing. But it is older than the real one that it competes with, and only that comparison is needed.

**Measured.** In a lab trace that kills another server 0.1 s after the paused one resumes, the longest gap between receipts fell from 9.2 s (commit 2f3b8f5, optimized) to 0.56 s (unoptimized), one run each.
