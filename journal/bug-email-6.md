# email-6: A listener closed a steady reader at 32 kbit/s as stalled

**Found by** a model-run test of registration with a proof of 100 kB, with the relay's port shaped to 36 kbit/s.

**How it showed.** The relay closed the connection 15 s into the download, and the client ended with "no quorum".

**Cause.** The listener demanded 16 KiB of written bytes in each 10 s. With `TCP_NOTSENT_LOWAT` at 128 KiB, the socket accepts
bytes in steps of about 64 KiB, which are 16 s apart at that rate. Relays, gateways and mixes share this listener.

**Fix.** `listener/read_progress.rs` demands the same rate on average: bytes beyond the minimum extend the timeout, by 50 s at most.
`TCP_INFO` was not tried. It needs unsafe code, and a proxy's receive window opens in steps too.

| Real processes, one run each | Before | After |
|---|---|---|
| SOCKS5 proxy at 32 kbit/s each way, proof of 200 kB | 11 connections; unfinished after 9 minutes | 4 connections; registered in 421 s |
| Only the client shaped, proof of 100 kB | Closed at 22 s; registered in 61 s | Not closed; 135 s |
| The same with 220 kB | Closed at 19 s; 257 s | Not closed; 245 s |
| The same, fetch of about 800 records | Closed at 26 s; 89 s | Not closed; 82 s |
| The whole port shaped, proof of 100 kB | Closed repeatedly; unfinished at 200 s | Not closed; **"no quorum" at 57 s** |

**Wrong guess.** That the close explained the whole failure. The shaped port also carried the mix's checkpoints, which left the client
about 17 kbit/s. Bytes earn link time only at 32 kbit/s, so a checkpoint that waits behind the emails times out there. That is unchanged.

**Cost.** A reader that stops keeps its responses for up to 60 s instead of 10 s, within the same memory budget. Once half of the budget is
in use, the limit of 16 KiB in 2 s holds as before, and closes slow readers too. The client now receives every intake's copy of the email,
where the close used to discard some.

**Tests.** `downloads_larger_than_the_socket_buffers_finish_on_a_slow_link`, which fails without the fix, and four in `read_progress.rs` for the bounds.
