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

**Open again.** The script that first showed it passed at 0246b73, in 13 s. At 807ea24, in two of five runs, the wiped server received 30 MB in 120 s and stored nothing. The others took 12 to 27 s. The cause is not traced.
