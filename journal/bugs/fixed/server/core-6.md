# core-6: A state transfer on a slow link never ended

Found by a model-run test at 2 Mbit/s. The server received 13 times its logs and stored nothing.

**Cause.** Every peer sent a batch at once, none was complete in 3 s, and the transfer started over while the responses still filled the link.

**Fix.** The peer network reports whether a peer is in the middle of a slow message, or has just sent a large response. No timeout of a transfer
runs meanwhile, for up to 10 minutes, since a faulty peer can trickle. While one does, the others are asked for a summary again. A late batch goes
only to a peer that is not late itself. A failed attempt is logged.

Doubling the timeouts after each failure was set aside: a silent peer could raise them, and the next outage would then cost minutes.

**What failed.** With only that, the copy ended and the server never voted. Each proposal made it ask the leader for 96 ancestors, which filled the link
again, and the status that would have started the next transfer arrived after its timeout. So status and block queries wait for a transferring peer too, and
a peer whose blocks are late is asked for no more. A first test at 20 kB/s could not pass: its other messages alone were 23 kB/s.

**Cost.** A trickling peer can delay by 10 minutes a transfer that must start over, as when a period is deleted during it.

**Tests.** `a_transfer_on_a_slow_link_takes_about_the_time_of_its_bytes` in the simulation, and
`peer_is_transferring_while_a_slow_message_arrives_and_not_while_it_is_idle` on real sockets.

## The second cause

After that fix, the script failed in two of five runs, with 30 MB received in 120 s. Its `log_bytes` of 0 misled: that figure lags, and passing runs show it too.

**Cause.** A trace of every query on real processes showed two faults.

1. The wiped server's vote journal names about 30 blocks that it lacks. Once a peer was heard, it asked for all of them at once, before any query could be late. Each of up to 48 responses held the same 96 ancestors, 11 MB in all, ahead of
   the status that starts the transfer. If a status came first, as it mostly did, the fetching ended before it began.
2. A peer does not count as transferring between a run of small frames and the next large one. One tick in that gap expired every query older than 2 s, 1,259 of them in one run. Their responses were dropped on arrival, and the peer, no longer late, could be asked for blocks again.

The traced runs took up to 64 s. None of 61 runs on a busy host exceeded 120 s, so the trace explains the stall but is not of a failed run.

**Fix.** A peer is asked for the ancestors of one block at a time, and meanwhile for single blocks. The timeout of a status or block query restarts while the peer is transferring, and whenever it answers an earlier query.

**Cost.** A block that is fetched while another query to that peer is open comes without its ancestors, which can take one more round trip. A lost query to a peer that was transferring expires up to 20 round trips later.

**Result.** At 2 Mbit/s, 20 of 20 runs took 13 to 17 s, against 12 to 64 s before. The unchanged script passed 10 of 10 times, also in 13 to 17 s. At 1 Mbit/s, 12 of 12 took 27 to 34 s. At 500 kbit/s, 4 of 4 took 65 to 95 s.

**Tests.** `a_wiped_server_on_a_slow_link_gets_the_same_ancestors_at_most_once_from_each_peer` in the simulation, and the two in `replica/peers.rs`.
