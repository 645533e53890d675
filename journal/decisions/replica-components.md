# The replica as components

**Problem.** `Replica` was one struct whose methods, in 10 files, sent messages, spawned tasks and restarted the engine from seven call sites. Only whole clusters tested it, and they passed when voters checked nothing.

| Option | Verdict |
|---|---|
| A task for each component, joined by channels | Not built. The voter, the builder and the finalizer all read the chain and the mempool, so these would need locks or copies, and each hop costs a wakeup on 2 cores. |
| One action type that every component returns | Not built. Each caller would match on actions that its component never returns. |
| **One loop; each component takes what it reads as arguments, and returns its own action type** | Chosen |

**The engine** is reconciled, not commanded: after each step the supervisor compares the epoch, the fence and the timeout factor with those of the running engine. No code path can forget a restart, and one assertion covers the rule that the fence never moves down.

**The mode** is computed from the components' state. A stored mode would be a second copy of four facts.

**Work is verified by voters only.** Every other block that a server executes is notarized, so f + 1 honest servers have verified it. Catching up therefore costs no Argon2, and a voter may abandon a check when the view ends.

**Clocks.** The engine and the peer network read the runtime's clock, so that clock became monotonic, and the wall clock is a separate input. To detect a wrong wall clock, the first idea was to compare it with the times of committed blocks. That mistakes a server that replays a backlog for one whose clock is ahead, and sees nothing during a stall. The status of a peer now carries its time. It is stored relative to the monotonic clock, so a local step shows at once.

**Two times of last contact remain,** with one rule each. Admission knows whether a connection works, which chooses the sources of blocks and pages, also while no engine runs. The engine knows who takes part in this epoch's consensus, which a fenced server deliberately does not. Gossip used the first with the timeout of the second, and so took fenced servers for live leaders; it now asks the engine.
