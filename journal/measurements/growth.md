# Ten times the backlog

These figures predate the stored replay index ([fast-start.md](../decisions/fast-start.md)) and the higher rate of a copy ([state-transfer.md](../decisions/state-transfer.md)).

Only the store had been measured at 18 million records. This is the whole server, through the real write path.

## Method
Release builds (3e0ab1e; the preloads ran on the build before it), 4 servers, 2 million users, no added delay,
directories in /dev/shm, on a 32-core AMD EPYC at load 30 to 130 from other work. Nothing here touched a disk.

```sh
qcf-lab generate storm --servers 4 --seed 1 > storm.jsonl
qcf-lab replay preload.jsonl --dir /dev/shm/growth --relay-delay-ms 0 --history h --report r
qcf-lab replay recover.jsonl --reuse --dir /dev/shm/growth --relay-delay-ms 0 --history h --report r
qcf-lab replay latency.jsonl --reuse --dir /dev/shm/growth --relay-delay-ms 0 --history h --report r
```

| Trace | Made from `storm.jsonl` |
|---|---|
| `preload` | Its sends and every 50th fetch, with `history_s` 3600 or 36000 |
| `latency` | The first 30 s of that, with `history_s` 3600 at both sizes: 500 sends and 100 fetches a second, each fetch for the last hour |
| `recover` | Its header, and 50 sends a second. Server 1 is killed at 1 s and restarted at 2 s. Server 2 is killed and wiped at 15 s, and restarted at 25 s. |

## Figures
Latencies are p50 / p99 in ms, of three runs in which the two sizes alternated. The rest are one run each.

| | 1.8 million | 18 million | Flat |
|---|---|---|---|
| Preload | 175 s, 10,300 records/s | 1,818 s, 9,900 records/s | The rate |
| Disk for each 328-byte record | 341 bytes, 1.04x | 336 bytes, 1.02x | Yes |
| Highest resident memory under `latency` | 127 MB | 133 MB | Yes |
| The same just after the preload | 422 MB | 501 MB | Nearly |
| The same while a wiped server recovers | 208 MB | 215 MB | Yes |
| Server CPU under `latency` | 0.43 to 0.46 core | 0.44 to 0.46 core (two runs) | Yes |
| Submit | 105 / 180, 101 / 174, 100 / 174 | 100 / 173, 119 / 193, 124 / 202 | Within 25 ms |
| Fetch | 105 / 188, 102 / 180, 101 / 182 | 101 / 178, 113 / 202, 121 / 210 | Within 30 ms |
| Bytes for each fetch, p50 | 215 kB | 215 kB | Yes |
| Restart to voting | 1.0 s | 1.8 s | Nearly |
| Wiped server to voting | 29 s | 247 s | **No** |

**A wiped server's recovery is linear in the backlog**, since it copies all of it before it votes. Both times are
the quota for serving a peer: 3 peers at 8 MiB/s move 6 GB in 240 s. With 39 peers the quotas allow 187 MiB/s, so
on paper 18 million records take 31 s if the link and the disk keep up. Voting needs only each log's right edge, so
a server could vote first and copy the records afterwards. That was not built.

## Figures to discard
- The slowest of the 32 sampled inboxes took 1.2 to 1.4 s at 1.8 million and 5.6 to 8.8 s at 18 million. The two networks
  have different ids and so different samples: those phones decrypted 5,719 and 24,294 records.
- The 60 s of load that followed the large preload collapsed after 40 s: 2,336 of 30,000 sends failed, which the
  checker counted as 2,108 violations with the failed fetches. The whole run was at `nice` on a machine at load 100, the
  generator's own start delay reached 9.5 s, and the longest gap in receipts was 0.7 s, so starvation is the likely
  cause. The four later runs on the same data, at normal priority, had no failure.
