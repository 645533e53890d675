# Registration: one claim, a notice that cannot be hidden, and mail that cannot be replayed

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
