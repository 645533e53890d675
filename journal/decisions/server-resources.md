# A damaged vote journal, few descriptors, and floods of requests

## The vote journal

**Problem.** A flipped bit in a file's header made the engine panic at every start. Reading its replay showed something worse: a page with a wrong checksum is taken for an interrupted write and truncated. In a test, an engine with one flipped bit in its vote then signed a second block in the same view. Only the fence's query to the peers stood against that, and it is empty after a restart of all servers.

| Option | Why or why not |
|---|---|
| Delete a damaged journal | Forgets votes |
| Never sign in the damaged view | Safe. But with one bit in the last file of each server, no quorum could ever leave that view. |
| A second copy of the journal | Repairs anything, for twice the syncs and files in every view |
| **Correct one bit by the page's CRC-32C, and never sign in the view after worse damage** | Chosen. It costs nothing while the server runs. The header is constant, so any damage to it is repaired. |

**Wrong guess.** The first version also took a torn write for worse damage, because that seemed to cost one server one view. A model's review showed that with 13 silent servers the view needs that server, so one power loss would have halted the network. A page is now recognized as torn if whole sectors still hold the zeros from before its last write. So a page that reads as zeros, or a missing file, looks like a write that never happened, as with a restored disk image.

**Left.** The journal is checked when the process starts. A later engine of the same process reads it again unchecked, so a bit that flips on disk in the seconds that a file lives, just before such a restart, is still truncated.

A failed write used to panic inside the engine. Catching panics would have hidden those of the network's tasks, so the storage wrapper reports the error to the process and never completes the operation.

## File descriptors

With `ulimit -n 1024`, 2,000 idle connections to the gateway took every descriptor, and the next journal file could not be created. The limit is now divided at the start. That alone would let idle connections keep every client out, so a full listener replaces one. It never replaces a connection with a recent request: otherwise a stranger who reconnects quickly could displace the relays.

Reading the listener showed one more gap. A response without a body released its memory when it was queued, so a dialer that read nothing kept 4,096 streams on each connection, uncounted, for 120 s. Such responses now count as a backlog.

## Floods of requests

One server of 4 was pinned to 2 cores and another was killed, so that every block needed the first. 6,000 requests of one kind were kept in flight at its gateway for 8 s, or 100 of the two long kinds. Unoptimized build on a busy machine, one run each; the rates include refusals.

| Flood | Requests a second | Longest time between blocks | Another client's `Head`, p50 / max | Memory |
|---|---|---|---|---|
| None | | 0.32 s | 1 / 9 ms | 109 MiB |
| `Head` | 8,600 | 0.22 s | 7 / 111 ms | 130 MiB |
| `Fresh` | 8,100 | 0.22 s | 4 / 128 ms | 175 MiB |
| `Page` beyond the log's end | 8,300 | 0.25 s | 8 / 82 ms | 182 MiB |
| `Submit` | 8,400 | 0.22 s | 4 / 74 ms | 182 MiB |
| `Submit` with invalid work | 5,400 | 0.62 s | 12 / 160 ms | 180 MiB |
| `Challenge` with invalid work | 4,700 | 0.22 s | 6 / 66 ms | 184 MiB |
| `RedeemEmail`, 30 kB | 15,500 | 0.20 s | 2 / 21 ms | 185 MiB |
| `SubmitChange`, 240 kB of addresses | 3,300 | 0.21 s | 2 / 30 ms | 190 MiB |

Decoding such a change takes about 20 ms, and ran on the threads that serve every client. Long requests and changes now have one thread of their own. Lowering the priority of the clients' threads was not needed: the scheduler's fair share already left the replica enough.
