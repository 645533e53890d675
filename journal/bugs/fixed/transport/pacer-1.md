# pacer-1: at 32 kbit/s, one stall during a proof's upload made the registration fail

**Found by** a model-run test of a 200 kB proof behind a SOCKS5 proxy of 32 kbit/s, whose circuit stalled once for 8 or 10 s. It is step 3 of [mime-3](../mail/mime-3.md).

**How it showed.** Four of eight clients opened 9 to 14 connections, and failed after about 390 s with "no relay is available" or "no quorum". Every server was healthy.

**Cause.** The calls were repeated on a second connection, and the first resumed. Each sent one further slice a second while its acknowledgement was late: 5,120 bytes/s into a link of 4,000.
The queue grew until a connection seemed silent again, which added another.

**Fix.** While another connection of the operation uploads, that slice leaves every 2 s. All 16 clients then registered, in 286 to 387 s and without a further repeat, at a host load of 70 to 250.

**Wrong guess.** That the overload is harmless. With stalls of 10 to 19 s of the uplink alone, 21 of 21 clients registered without the fix.

**Cost.** Both connections now last, so a body may be uploaded twice. The slowest run took 387 s, against 314 to 325 s for those that used to succeed, and about 260 s without a stall.
Three connections send 3,840 bytes/s, which leaves too little of the slowest link: see [handover-3](handover-3.md). A longer interval would let the relay time the body out.

**Test.** `two_connections_build_no_growing_queue_on_the_slowest_link` in `qcf-channel`.
