# Registration: one claim, a notice that cannot be hidden, and mail that cannot be replayed

A notice is now two records, and sender tokens come with the shares; see [devices.md](devices.md).

## One message for all tokens

Tokens must aggregate, so no server may contribute a field. The client fixes (address, device key, time),
and the periods follow from the time. A server only checks that the time is neither a day old nor ahead,
which would earn keys of later periods.

## Pricing challenge mail

| Option | Verdict |
|---|---|
| One proof of work for each server | 40 times the work for the same price per mail, or a fortieth of the price |
| One for all, stateless | A recorded request mails a stranger without limit |
| One for all, spent by device key | A lying server could spend the key first, for another address, and block the honest mails |
| One for all, spent by a keyed hash of the whole puzzle, in memory for 10 minutes | Chosen. A restart allows one more mail. |

The work has its own time, apart from the claim's, so that a registration resumed hours later keeps its
codes and pays again only for the missing ones.

## Holes in the notice, found on paper

Each gave an intruder keys with a notice that the owner would miss. Each is now a test.

- The plan was for the certificate to name an epoch. A roster signs in several epochs, so an intruder
  could name the *next* one: the owner discards the notice as unverifiable, and the servers accept it
  once that epoch starts. It names the roster version instead, which has no tokens before it starts.
- "A receipt under an hour old" cannot mean its checkpoint, since every later checkpoint yields a receipt
  for the same record. The age comes from the record's expiry.
- A server that only recomputes the record accepts one that holds a false certificate, or lies in another
  mailbox. It verifies the certificate and derives the mailbox itself.

Shares are sealed to a one-time X25519 key that the device key signs, not to the device key. The device key
is kept for months for named requests, and would otherwise open recorded answers after the keys are erased.

## False codes

A lying server can mail codes in the others' names. The first client kept 4,096 candidates for each server
and dropped the rest, so one 200 kB mail could displace a true code and, with 13 servers silent, stop the
registration. It now keeps a million, and offers 256 in each request. Signed codes would end this, but a
signature does not fit a code that people paste.

## Carrying the email to 40 servers

| Option | Verdict |
|---|---|
| The intake server forwards to its peers | Needs a channel beside consensus, and state on all 40 until the client asks |
| The client collects it and shows it to each | Chosen. Only intake servers hold anything, and the client can try each one's copy. |

The intake verifies before it stores, and stores by sender. Stored by digest alone, a message could be
displaced by anyone who knows the digest, as every server does.

## Cost of checking shares

`cargo run -p qcf-crypto --example share_costs`: seven periods, threshold 27, one AMD EPYC core, the
shortest of 30 runs on a loaded machine.

| Operation | Time |
|---|---|
| A server issues its seven shares | 2.4 ms |
| Decode 27 servers' shares, with subgroup checks and each server's weighted sum | 24.4 ms |
| Verify them in one batch | 2.2 ms |
| The same with 13 forged: the batch fails, then each server alone | 29.5 ms |
| One pairing check | 1.2 ms |
| Combine seven keys | 18.2 ms |

Checking 189 shares one by one would take 189 pairing checks, about 220 ms. Checking only the combined keys
names nobody, and needs a search once a share is forged. The expected cost was pairings; it is decoding and
combining. Neither was tuned further, because the proof of work costs more than all of them.

## Whole registrations

Dev profile, on a machine with a load average above 100 on 32 cores:

| Measure | Result |
|---|---|
| Server CPU for one registration, with gateway, SMTP and consensus (4 servers, 300 registrations, idle use subtracted) | 11 ms, so 100 a second take 1.1 cores |
| CPU of one `qcf register` process against 4 servers, with proof of work and profile | 260 ms |

`qcf-lab replay --rtt-ms 100 --relay-delay-ms 0` with 40 servers, on the same machine. No registration
failed, and `check` found no violation. The machine's other load dominates the spread.

| Faulty servers | Build | Registrations | Load average at the start | p50 | p99 |
|---|---|---|---|---|---|
| 7 `forge_share`, 6 `slow_share` | release | 80, at 2 a second | 48 | 1.7 s | 3.4 s |
| The same | release | 80, at 2 a second | 84 | 1.9 s | 2.9 s |
| None | dev | 80, at 2 a second | 82 | 1.4 s | 1.9 s |
| None | dev | 80, at 2 a second | 50 | 1.7 s | 2.6 s |
| None | dev | 80, at 2 a second | 374 | 3.9 s | 6.7 s |
| None | dev | 100, at 5 a second | about 125 | 8.4 s | 14.0 s |

Each of the 160 registrations in the first two rows named exactly the seven forging servers. The other rows
were first recorded as runs with 13 liars. Their empty `rejected_servers` showed that the lab binary was
older than its Byzantine modes, and had accepted the fault lines without effect.

## 100 registrations a second, and slack under the p99 goal

The reference runs had a p99 of 2.65 to 2.8 s at 20 a second, against a goal of 3 s, and had raised the SMTP
pool in their configuration. Nobody had run 100 a second.

### Rooflines

The steps in sequence, in round trips of 100 ms, with the mail relay one round trip from the servers:

| Step | Before | Now | Floor |
|---|---|---|---|
| Fresh checkpoint | 4 | 4 | 3.5 |
| Proof of work: 1,024 hashes of 0.11 to 0.16 ms, and 2.5 times that at p99 | 1.5 | 0, during the checkpoint | 0 |
| `Challenge`, one way | 0.5 | 0.5 | 0.5 |
| SMTP until the relay has the mail | 3.5, and 3 more on a new connection | 0.5, and the same 3 | 0.5 |
| The mail reaches the client | 0.5 | 0.5 | 0.5 |
| `RedeemCode` | 1 | 1 | 1 |
| The notice's receipt | 4.3 | 4.3 | 3.5 |
| `CollectShares` | 1 | 1 | 1 |
| Checking and combining shares, with 13 forged | 0.9 | 0.3 on 4 cores | 0.2 |
| Sum | 1.72 s | 1.21 s | 1.07 s |

The tail came from hedging: with 13 silent servers, one pair in ten is silent, and each of the two commits
then waits 600 ms for the next pair.

A server's cryptography (`RAYON_NUM_THREADS=1 cargo run --release -p qcf-crypto --example share_costs`, the
shortest of 30 runs):

| Operation | ms |
|---|---|
| Seven key shares | 2.73 |
| The notice's certificate | 1.14 |
| The receipt's certificate | 1.14, now once for each block |
| Recomputing the notice | 1.07 |
| The proof of work | 0.45 |
| The token, signed twice | 0.33 |
| Sealing the shares | 0.09 |
| Sum | 6.95 before, 5.8 now: 340 a second on two cores |

With every core busy, a registration measured 8.7 ms (1.10 cores below, less 0.23 for the sends alone), and 9.9 ms before.
In `perf`, field arithmetic fills the top of a server's profile. In the load generator, Argon2 was about 80%.
That is the deliberate price of a challenge, so a client's CPU cannot fall much.

### Mail

`cargo run --release -p qcf-mailsink --example throughput -- RATE 100`: 40 pools and the sink in one process,
100 ms apart, for 10 s from cold pools. Three alternating runs on a loaded machine; before is d255820.

| Registrations a second | Code | Mails a second | p50 until accepted | p99 |
|---|---|---|---|---|
| 20 | Before: 4 round trips, 8 connections | 715 to 716 of 800 | 973 to 993 ms | 1 s |
| 20 | PIPELINING and CHUNKING, 48 connections | 794 to 795 | 109 ms | 447 to 470 ms |
| 100 | Before | 747 to 754 of 4,000 | 22 s | 43 s |
| 100 | Now | 3,958 to 3,960 | 109 to 110 ms | 485 to 608 ms |
| 400 | Now | 10,084, 12,005 and 15,197 of 16,000 | 0.4 to 4 s | 0.6 to 6 s |

The p99 is the first connections' handshake. The pool's size and the round trips were changed together. By
computation, 48 connections alone give 120 mails a second and 400 ms, and the extensions the remaining 300 ms.

- `lettre` refuses a command of several lines and has no raw write, so it cannot pipeline. `mail-send` does the
  handshake and authentication instead. Its `read_many` loses a 550 after which the server closes the
  connection, which would then be retried for an hour, so we read a transaction's replies with its parser.
- **Found by running at 400 a second:** all three runs first ended in a 60 s timeout. The listeners' backlog
  was 128, and `nstat` showed 2,659 overflows. In SMTP the server speaks first, so a client whose last handshake
  packet was dropped has nothing to retransmit. The SMTP server now sizes its backlog.
- Postfix 3.7 took pipelined BDAT over STARTTLS, with SMTPUTF8 too, and refused a recipient cleanly. That was
  one run by a model, outside the tests; the automated test against other software uses Mailpit.

### Whole registrations

`benchmarks/registration.py LAB --duration-s 12 ...` on an otherwise idle 32-core AMD EPYC machine, release
builds, three alternating runs with new seeds. The lab does not delay SMTP, so the mail gains are **not** in
these rows. No operation failed and `check` found no violation. Before is d255820, and now is 2f4f602; those
rows marked * are from 2d8876f. A row has 180 to 1,200 registrations, so a p99 rests on as few as two.

| Arguments | Code | p50 in ms | p99 in ms | Cores of a server |
|---|---|---|---|---|
| `--servers 4 --rate 100 --sends 500 --pin-cores 2` | Before | 1505, 1548, 1497 | 1869, 1923, 1884 | 1.22 |
| | Now | 1236, 1240, 1252 | 1449, 1400, 1453 | 1.10 |
| | Now, but hedging 2 wide and no checkpoint cache | 1331, 1393, 1368 | 1714, 1880, 1674 | 1.20 to 1.24 |
| `--servers 40 --rate 15 --fault shares` | Before | 1469, 1477, 1482 | 1712, 1827, 1841 | 0.27 |
| | Now | 1228, 1232, 1252 | 1457, 1477, 1528 | 0.28 |
| | Now* | 1218, 1259, 1284 | 1441, 1495, 1650 | 0.29 |
| | Now, but the work after the checkpoint* | 1403, 1400, 1451 | 1695, 1648, 1882 | 0.29 |
| `--servers 40 --rate 20 --fault withhold --warmup-s 6` | Before | 1531, 1545, 1501 | 2720, 2706, 2746 | 0.26 |
| | Now | 1342, 1315, 1316 | 1706, 1594, 1809 | 0.25 |
| | Now, but hedging 2 wide and no checkpoint cache | 1423, 1397, 1427 | 2970, 2523, 2380 | 0.26 |
| `--servers 7 --rate 100 --sends 500 --fault shares --pin-cores 1` | Now* | 2795, 2468, 2975 | 4500, 4685, 5281 | 0.91 of 1 |
| `--servers 40 --rate 40 --sends 100 --fault kill` | Now* | 2561, 2485, 2235 | 3731, 3704, 3483 | 0.51 |

| Change | Its own gain |
|---|---|
| The work during the checkpoint | 165 ms at p50, and 200 ms at p99 |
| Hedging five wide | 0.8 s at p99 against 13 silent servers, and 100 ms at p50 |
| The checkpoint cache | 0.12 of a server's cores at 100 a second |
| Shares on all cores | On 4 cores, checking with 13 forged fell from 29 to 12 ms, and combining from 22 to 6.5 ms. It costs CPU: against forgers the generator used 17 to 27% more, probably for rayon's 32 threads spinning. |

- One core for a server is too little. Registrations then queue and none fails, and sends keep a p99 of 1.07 s.
  So a server with half this machine's speed has no slack at 100 a second.
- The last row misses the goal. Its 27 servers and the generator used 24 of the 32 cores before the relays, and
  sends slowed too, so the one machine was probably saturated; this was not traced. At 6 a second the same faults
  gave 1.38 / 1.93 s, in one run.
- **A wrong experiment:** `RAYON_NUM_THREADS=1` was meant to show the gain of parallel share checks, and gave a
  p50 of 6 to 7 s. All simulated phones share that one thread.

On 40 separate machines, one run at 5237404 with the default SMTP pool gave 1,546 / 1,878 ms for `onboarding`'s 6,000
registrations, with none failed and about 1.1 cores on each honest server, and 1,590 / 2,008 ms in `storm`.

### Four of six further runs failed

| Commit | `onboarding` on 40 machines, p50 / p99 | Failed of 6,000 |
|---|---|---|
| c166a28 | 1.52 / 2.14 s; 2.03 / 2.56 s; 8.4 s at p50 | 0; 0; 1,404 |
| de4b095, other machines | 5.3, 6.6 and 9.1 s at p50 | 467; 1,108; 1,488 |
| 47f5b5d, the same machines and seeds | 1.46 / 1.74 s; 1.53 / 1.95 s; 1.44 / 1.68 s | 0; 0; 0 |

The checker counted each failure as a violation of P4. With 13 liars every honest server is needed, and one or two fell behind.

**Wrong guess.** We blamed the first failure on a slow machine whose host took a third of its CPU time. But on the next machines
little was taken, and the late servers used only 1.1 to 1.3 of their 2 cores. Each step took a permit for a core, and a task of the client
runtime then started it on a blocking thread, so a core idled through two wake-ups between steps. Steps now queue on a pool whose
threads take the next one themselves. The idle time itself was not measured, and the last row ran on a new cluster with empty logs.

### Options set aside

| Option | Why not |
|---|---|
| Send the challenges on a checkpoint that is not fresh, saving 300 ms | Only a fresh one proves the roster current. A client with an old network file would show its address to replaced, perhaps seized, servers. |
| Get the time for the early work from a `Head` call | It leaves 300 ms for the work instead of 400, and adds calls. A guess of the minute costs nothing when it is wrong. |
| Put the device's own time in the claim | The clock's error would mark the device. The claim holds the checkpoint's minute, whatever the guess was. |
| Hedge every checkpoint of a registration five wide | A client refreshes every 3 s while it waits for mail, and thousands may be waiting. |
| Send the notice with `CollectShares`, and let each server wait for its block | It saves one round trip, but needs a new step beside the pinned one, and gossips each notice from 40 servers. |
| Ask only 27 servers for shares at first | It saves a third of the share work only when no server is faulty, and costs a round trip when one is. |
| Share the hash of the identity between the notice and the shares, or merge two final exponentiations | An estimated 3% and 6% of a server's cost, for a wider interface and a check of our own design |
| Subgroup-check only the combined keys, or interpolate with small integers | About 10 ms each of a client's 200. The first would stop refusing a bad point at decoding. |
