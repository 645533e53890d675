# The size of a mailbox

The fetches of this entry were paged, and its cover came from the servers; see [read-stream.md](read-stream.md) and [mix-process.md](mix-process.md).

**Problem.** A phone downloads and trial-decrypts its whole mailbox, so that servers learn only the
mailbox index. The users of one mailbox are therefore both the recipient's anonymity set and the
phone's workload. Each further bit halves both.

## Figures

2 million users, after an hour offline at 500 sends a second, with the storm's skew. The record counts
of the p50 and p99 mailboxes come from the model in `qcf plan`. We then filled a mailbox to each count
through the write path, and timed `qcf fetch` as a new process. Each is one run: 4 servers on loopback,
the default relay delay, and the cluster and client together pinned to 4 AMD EPYC cores. The runs were
made at the same time, on separate cores of an otherwise idle machine, at commit 095d990.

```sh
qcf plan --mailbox-bits 8,11,14 --phone-mbit-s 1000 --pairing-ms 0.7    # fast client
qcf plan --mailbox-bits 8,11,14                                         # phone
taskset -c 0-3 benchmarks/measure.py fetch --servers 4 --records 5189
benchmarks/plot_trade_off.py target/release/qcf docs/images/anonymity-trade-off.svg
```

| Mailboxes | Phone | Records | Download: measured, model | CPU: measured, model | Wait: measured, model | Wait on the phone, model |
|---|---|---|---|---|---|---|
| 256 | p50 | 5,441 | 1,856, 1,869 kB | 3.99, 3.81 s | 1.29, 1.55 s | 3.59 s |
| 256 | p99 | 37,020 | 12,599, 12,605 kB | 24.3, 25.9 s | 6.70, 7.08 s | 20.8 s |
| 2,048 | p50 | 610 | 212, 226 kB | 0.63, 0.43 s | 0.59, 0.90 s | 0.96 s |
| 2,048 | p99 | 5,189 | 1,772, 1,783 kB | 3.78, 3.63 s | 1.33, 1.51 s | 3.45 s |
| 16,384 | p50 | 85 | 41, 48 kB | 0.15, 0.06 s | 0.42, 0.90 s | 0.90 s |
| 16,384 | p99 | 671 | 233, 246 kB | 0.55, 0.47 s | 0.39, 0.90 s | 0.99 s |

- The model's download is high by 6 to 14 kB. It includes 32 records for cursor alignment, which a
  fetch from position 0 does not need.
- The 0.7 ms a pairing was fitted to these runs, so the CPU column checks only that cost is linear.
  The model omits about 0.1 s that every `qcf fetch` uses.
- The model's wait includes round trips of 100 ms, which loopback lacks.
- No phone and no 5 Mbit/s link was measured.

## Why 11 bits, and at least 900 users

At 256 mailboxes the p99 phone needs 21 s of the roughly 30 s that a background task gets, and each
server needs 3.6 Gbit/s in a storm. At 16,384 the median wait improves by only 60 ms over 2,048, since
round trips dominate, while the anonymity set shrinks to 122 and cover doubles the disk. At 1,024 a fast
client would still meet the p99 goal of 3 s (2.4 s, modelled), but the phone would wait 6.3 s. At 2,048
the phone misses that goal by 0.45 s, and we accept that rather than halve the set again.

The default is a rule, so that it follows the user count: the most bits that leave a mean of 900 users.
The aim is about a thousand, and a limit of exactly 1,000 would reject the 977 of the reference
deployment and double its cost. It is a judgement and not a proven threshold. Reporters' addresses are
public, and only 3 or 4 of the 977 are reporters. At 122 users, most reporters would be the only one in
their mailbox.

## Why the hash never depends on the period

A new hash in each period would move a user away from a busy neighbour. But an observer who links one
phone's fetches, or one source's sends, across periods could intersect the sets. Two independent 11-bit
indexes give 22 bits, and 21 single out one of 2 million known addresses. With a fixed hash every
period reveals the same 11 bits. The index is a prefix of that hash, so a change of `mailbox_bits`
splits or merges mailboxes, and reveals no more than the longest prefix ever used.

## Options set aside, on paper

| Option | Why not |
|---|---|
| Download short headers, then only the matching bodies | Anyone could send to an address and watch for the second download, which shows that it is registered. |
| Headers, then bodies by private information retrieval | It saves an estimated half of the bytes and none of the pairings. Each body takes a query to 28 to 40 servers, and a fixed query count cannot serve a reporter with many requests. |
| Split a busy mailbox | Each split narrows the set around the reporter who causes the load, and an attacker can cause it. The desk mailbox instead moves addresses that agree to be public. |
| Eight pairings at once with AVX-512 | A prototype from before this code base was 4.3 times faster. Phones lack the instructions, and we would own a second pairing implementation. |
