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
about 17 kbit/s. Bytes earn link time only at 32 kbit/s, so a checkpoint that waits behind the emails timed out there.

**Cost.** A reader that stops keeps its responses for up to 60 s instead of 10 s, within the same memory budget. Once half of the budget is
in use, the limit of 16 KiB in 2 s holds as before, and closes slow readers too.

**Tests.** `downloads_larger_than_the_socket_buffers_finish_on_a_slow_link`, which fails without the fix, and four in `read_progress.rs` for the bounds.

## The client's part

**Cause.** Four intakes sent their copies at once, and later polls that already waited for a permit sent more. Below 32 kbit/s a poll timed out
during its own download, and so did the checkpoint behind it.

**Fix.** Intakes that wait for the email are polled in turn. The first email cancels the other polls, until any server refuses it. One that needs attestations does so once it has f + 1 ([mime-3](../mail/mime-3.md)).
The timeout of a poll, and the wait for the next checkpoint, start again while a quarter of the time is link time. A checkpoint that fails in such a time is asked for again.

| A liar | What he gains |
|---|---|
| Gives the first email, a false one | One pause, until the first honest refusal. A stored email causes none, so a resumed call polls at once. |
| Keeps the turn in silence, while others keep the link busy | 2 minutes for each poll, after which it goes without the turn. The first version had no such limit, and took 470 s in the test. |

| Real processes | Before | After |
|---|---|---|
| The whole port shaped, proof of 100 kB | "no quorum" at 92 s | Registered in 160 to 167 s, three runs |
| Only the client shaped | 135 s | 58 s |
| SOCKS5 proxy at 32 kbit/s, proof of 200 kB | 421 s | 260 s |

**Wrong guess.** That a longer turn than 5 round trips would save further copies. It changed nothing, and was removed.

**Cost.** If only one intake has the email, a round of polls takes up to four times as long. First polls still go four at a time, and a proof that needs attestations
is still downloaded from f + 1 intakes or more. Neither was run below 32 kbit/s on real processes.

**Tests.** `slow_link.rs` in `qcf-server`'s registration tests.
