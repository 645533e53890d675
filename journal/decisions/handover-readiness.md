# A handover needs recent statements from the new roster

## Problem
A model's review of release 0.1 found three faults in changes of the roster.
- New members could not connect before the handover. After replacing 13 of 40, one more faulty server
  stopped the service until a state transfer had ended.
- Approvals and endorsements never expired. The last member to endorse can keep its signature, let the
  operators give up, and submit later. On 0.1, with 4 real servers, I submitted a reshare whose new server
  was not running: it applied, and the old keys were erased.
- A removed server erased its share only after a snapshot of the new epoch, which it may never get.

The first two have one cause: a block could hand over on evidence about the past.

## Options
| Option | Verdict |
|---|---|
| An expiry in the proposal | Built, and not enough: 27 operators need days, and the attack takes hours. |
| A second round of operators' approvals, over the resulting roster | Not built. It doubles the slowest step, breaks every script, and still says nothing about who is running. |
| Two blocks: one announces the pending roster, a later one hands over | Not built. It adds agreed state, so new snapshot and summary formats, and rules for replacing a pending roster. |
| Short-lived statements by the new roster's running servers, inside the one block | Built |

A statement covers the proposal, the roster and the signer's latest block, and lasts 60 s of agreed time.
A server signs only for the one reshare that its operator last completed. So the same signature proves
consent, possession of the keys and a finished copy, and an abandoned reshare needs no message to cancel it.

**Who must sign.** All 40 would give each faulty or crashed member a veto after the ceremony. 27 current
members is the same when 13 are replaced. Any 27 of the new roster would let a handover leave all 13 new
servers empty. So it is every new server, and 27 in all.

**Who connects to whom.** My first plan was to gossip the approved proposal as a credential. But every
continuing member already has the result on disk, because it took part in the ceremony. Reading it there
means that no message adds a peer, that one roster at most is pending, and that a restart forgets nothing.
Departing servers do not serve the copy; at least 14 honest continuing ones do.

**Who collects.** Relays forward only to the current roster, so members keep each other's latest statement,
unverified, and `qcf change submit` merges and verifies the lists of random servers. A statement costs a
server a table entry, and the progress that the operator sees is signed by the server that it describes.

**When abandoned keys go.** Not at the withdrawal: the other members may still suffice, and the statements
already signed last 60 s. They go once a finalized block proves that the change can never apply.

## Measured in the simulation
f servers are replaced while one more is silent, at a configured round trip of 100 ms. No page reaches the
new servers for 5 s. The figure is the longest time without a receipt, in ms; 7 servers ran with seeds 1 to 5.

| Variant | 7 servers | 40 servers |
|---|---|---|
| No connection and no statements before the handover, as in 0.1 | 5,868 to 8,665 | 6,545 |
| Copy first, with the ordinary fence | 1,330 to 1,946 | 1,865 |
| The statement's nonce lifts the fence | 698 to 746, and once 1,950 | 396 |
| A link that arrives before the last block waits for that block | 698 to 746 | 396 |

The first row grows with the logs, and the others do not. Copying first left over a second, because a
server that has never voted is fenced, and its nonce cannot be committed while the quorum needs its vote.
The statement therefore holds a nonce of the process, and the handover's block proves that the epoch began
after the process did. In one run of five, a status brought the link before the block. The server skipped
to the new epoch, needed a transfer, and never saw its nonce. It now fetches the blocks unless that stalls.

## Measured on real processes
`qcf cluster replace` of indexes 0 to 12 of 40, with server 13 paused throughout, 180,000 records (59 MB a
server) and 4 clients running `qcf send` in a closed loop. Dev profile, loopback, 32 cores shared with builds.
No send failed. The longest gap between receipts in the 8 s before the command was 0.5 to 0.8 s.

| Load average | Handover at | Command | Longest gap | Longest gap within 3 s of the handover |
|---|---|---|---|---|
| 106 to 121 | 16.1 s | 93.4 s | 1.24 s | 0.80 s |
| 66 to 80 | 13.8 s | 29.7 s | 1.20 s | 0.67 s |
| 85 to 103 | 10.7 s | 35.9 s | 1.76 s | 1.76 s |

In the first run, each wait for a restarted server also queried the paused one, for 2 s a poll.

A local cluster's new servers have the old ones' addresses. New addresses would move ports that scripts
know, and the mail sink's routes. So they run on another loopback address and dial out until the handover,
and then restart one at a time. That is why the command takes longer than in 0.1.

## A removed server
Old keys waited for the snapshot so that a restart could not find the keys gone and the epoch unknown. For a
removed server, the stored links are enough for that. It learns of its removal from a peer, unless two
reshares have passed. Keeping every former member connectable would give each seized server a budget for
ever. So a server that commits nothing asks for links as a client does. It asks relays and gateways, because
either may have been replaced. The share also stayed in memory, in the last published tip; that is cleared too.
