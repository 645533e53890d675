# A relay could hold an operation by stalling or trickling

**Found by** a model-run comparison of the documents with the brief. [slow-links.md](../../../decisions/slow-links.md) had accepted both as limits.

**Symptom.** Two relays that sent a wait notice and then nothing delayed the dial of a third by 30 s. A relay that trickled bytes was never silent, and stopped the
operation's timeouts, so it held a send for up to 8 minutes although other relays worked.

**Cause.** Both signs come from the relay alone: the notice is not authenticated, and the link's round trip and transfer time are measured on its connection.

**Fix.** A notice no longer delays any dial. For trickling, a connection records its *lag*: the time since its last whole message in which bytes were arriving or a ping
was late. A call also goes through the next relay once that exceeds 2 s plus twice the handshake, which a relay cannot lengthen without losing the race of the dials. The slow
connection is closed if the other answers first.

A real slow link must not get these duplicates. It delivers 32 kbit/s to all of the process's connections together, so the rule applies only below half of that, or
once a connection has received more than a few messages' bytes without completing one. A server that withholds its response causes no lag, so an outage multiplies no call.

**Set aside, on paper.** A fixed time for each call: six reads that share 32 kbit/s would all be doubled. A rule on each connection's own rate fails for the same reason.

**Cost.** When every relay is overloaded, a waiting client holds a connection at each relay that the usual schedule reaches, and no longer at two. That was not measured. Registration's
requests and a stream after its first chunk are not covered, and keep the limits of their own timeouts.

**Tests.** Three tests in qcf-relay's `stalling`: for the notice, for trickling, and for junk at the rate of a slow link. On real processes with 16 servers and two of three relays
behind a proxy that passed 10 to 1,300 bytes a second, the slowest of 30 fetches took 7 s, against 15 s before, and the slowest of 30 sends 13 s, against 18 s. That
was one run on an overloaded host, and such a proxy cannot reach the 8 minutes of a relay that lies.
