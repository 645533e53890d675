# mail-11: registration with 40 servers failed at 64 kbit/s and less

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** A registration by codes ended after 15 to 47 s and blamed 28 healthy servers. Each rerun saved about six tokens.

**Cause.** Each step wrote 40 requests of 4 kB at once, which take 41 s at 32 kbit/s. Only downloads counted as link time, so the calls were
cancelled and repeated, the queued servers counted as silent, and the relay answered 408 after 10 s.

**Fix.** `qcf-channel/src/upload.rs` sends such bodies one at a time, in slices that pings acknowledge. A round of slices is link time. The
listener allows 10 s for each 8 kB of a body. The periodic checkpoint and the overall deadline wait while uploads progress.

**Other options and wrong guesses.** A window of calls alone cannot tell a slow upload from a silent server, and a long upload still looks
like a silent relay. An allowance of one second for each 4 kB would hide a dead relay for a minute. The first pacer counted its slices
before it yielded, so a ping acknowledged more than it counted, the next round looked instant, and a quarter of the time was not credited.

**Cost.** The first step with 40 servers takes two more round trips while the window grows. A relay that falls silent during a registration
is noticed up to 4 s later. A slow body can hold its memory for 10 s per 8 kB while less than 3/4 of the budget is in use. With 40 servers
at 32 kbit/s, the codes took 135 s and 494 kB.

**Test.** `uploads_that_make_progress_on_a_slow_link_finish_and_count_as_transfer_time` in `qcf-channel/tests/channel.rs`.
