# Measurements of releases 0.2 and 0.3

These runs used the separate mixes, and a backlog without cover. Times are p50 / p99. [where-the-time-goes.md](where-the-time-goes.md) has the later ones.

## A phone's wait for its inbox

From the reconnect to a verified, decrypted inbox on the [reference phone](../../docs/development/lab.md#the-reference-phone): a cold `qcf fetch` with 5 Mbit/s, a round trip of 100 ms and 2 ms for each trial decryption. Each run has 1,000 of them among 300,000 simulated phones, in the [reference setting](#reference-setting), at commit 962692f. No fetch failed or was stale in any run.

| `qcf-lab generate` | Records | Floor | Goal | Result |
|---|---|---|---|---|
| **`storm`**: 13 servers are killed | 560 / 970 | 0.70 / 0.93 s | 1.2 / 1.6 s | **1.00 / 1.31; 0.99 / 1.36; 0.98 / 1.28 s** |
| **`outage-storm`**: the phones come as 28 servers restart | 570 / 1,020 | | p99 4 s | **1.03 / 3.10; 1.02 / 2.93; 1.02 / 3.00 s**¹ |
| `storm --no-desks` | 600 / 5,900 | 0.72 / 3.63 s | 1.15x the floor | 1.01 / 3.94 s: 1.08x at p99 and, **missed**, 1.4x at p50² |
| `storm-byzantine`: 13 servers lie | 570 / 1,010 | | 1.5x `storm` | 0.99 / 2.25 s: **missed** at p99, with 1.7x³ |
| `storm --loss-percent 1` | 560 / 1,020 | | | 1.10 / 1.69 s |
| `storm --proxy-rtt-ms 500` | 570 / 940 | 2.21 / 2.41 s | | 2.59 / 2.87 s |
| `storm --offline-hours 8 --phone-percent 25`⁴ | 4,400 / 7,900 | 2.81 / 4.68 s | | 3.18 / 5.14 s |

One more run of each at 7916da2, both with 40 relays, gave 0.97 / 1.25 s in `storm` and 1.02 / 3.15 s in `outage-storm`. The goal of three times the storm on 27 servers is not measured. After the leader's death, `outage-storm` has 27 servers carry 1.6 times its rate, with waits like those of `storm`.

The floor is four round trips (TCP, TLS, and the request to the relay and on to a server), plus 0.54 ms of the link for each record.

1. `qcf-lab check` found no violation in any run on 40 machines but the second of these. There, 18 sends of one slot ended `unknown`, 12 s after the restart, which violates P5. Their uploads were not acknowledged; they probably missed the end of their one-second slot behind a saturated relay.
2. About 0.3 s do not grow with the mailbox: the relay's deliberate delay of 0.1 s, the start of the process, the rest of TCP's slow start, and the last decryptions and commit.
3. In a trace at a hundredth of the size, 167 of 171 slow fetches waited for a block after a server withheld its fresh checkpoint. A client now asks three other servers for an attested one instead. That has not run at full size.
4. With 250 reference phones. These 75,000 phones download 1.6 times a storm's bytes. All 300,000 would exceed what the test network carries.

![Latency in each second of the first storm](storm.svg)

### One phone

`qcf-lab phone NEW OLD BASELINE` times the executables alternately against 7 idle servers, 9 times each. Each figure is from another 8-core virtual machine, on which the phone shares its cores with the three clusters. Today is 962692f on the first, and 7916da2 on the others.

| Measure | Goal | Today | 2f3b8f5 | Baseline, 6ffc669 |
|---|---|---|---|---|
| 560 records, median | 0.95 s | 0.98; 0.99; 1.07; 0.92 s: **missed** on three | 1.93; 1.97; 2.02; 1.94 s | 1.56; 1.53; 1.73; 1.48 s |
| 970 records, median | 1.15 s | 1.23; 1.16; 1.29; 1.17 s: **missed** | 2.30; 2.38; 2.55; 2.19 s | 1.91; 1.89; 2.15; 1.78 s |
| `--records 900 --loss-percent 1`: median (slowest) | Slowest 2 s | 1.33 (1.60) s | 2.40 (4.02) s | 1.95 (2.69) s |

On an idle machine with 32 cores, [both medians meet their goals](../../docs/performance.md#the-device).

## Reference setting

40 servers on separate 4-core virtual machines (AMD EPYC), each pinned to 2 cores, with real fsync. Servers are 100 ms from each other and from the relays. There are 2 million users in 2,048 mailboxes, and 300 desks. Every setting is the default, the relay's delay included, but slots last a second and [proof of work is free](../../docs/development/lab.md#replay). Each run has a new network and a new seed.

| Runs | Relays, on 4 cores each | Load hosts, 8 cores | Phone hosts, 8 cores |
|---|---|---|---|
| Storms | 24 | 14 | 10 |
| `outage-storm`, 8 hours offline | 40 | 22 | 10 |
| `ramp` | 24 | 20 | |
| `hostile`, `chaos` | 12 | 8 | |

Four mixes run on relays' machines, or on 8 cores of their own in the last two rows. The machines' traffic passes through a user-space tunnel with packets of up to 60 kB, which takes more CPU time than a relay does; only the reference phones' links have an MTU of 1,500. Simulated clients are 2 ms from the relays. The machines' speeds differ by up to a factor of 2, and some lose up to a third of their time to their hosts.

```sh
qcf-lab generate storm --seed 511 > storm.jsonl
qcf-lab host --name "$ADDRESS" --prepared prepared --dir /var/tmp/lab --reports reports \
    --direct-backlog --phone-hosts 10 --qcf ./qcf storm.jsonl    # on every machine; see lab.md
```

## Sends, registrations and servers

`submit` is the time from the end of a send's slot to its receipt. The runs are those above, and one of each other profile: `ramp` at 962692f, `hostile` and `chaos` at e9e4174.

| Measure | Goal | Result |
|---|---|---|
| `outage-storm`: from a server's restart to voting, with 1.8 million unexpired records | 2 s | 1.0 to 1.7 s |
| `outage-storm`: first receipt after the restart | 3 s | **Missed:** 8.7; 7.8; 4.0; 5.1 s⁵ |
| `storm`: `submit`; the whole send | | 1.3 to 1.5 / 2.1 to 3.1 s; 2.4 to 2.6 / 3.5 to 4.1 s⁶ |
| `storm`: longest gap in receipts | 0.5 s | **Missed:** 1.4; 1.4; 2.0; 1.6 s. Receipts come once a slot. |
| `storm`: registration, without its work | p99 3 s | 2.0 to 2.1 / 2.3 to 2.6 s |
| `storm`: CPU and memory | | A server: 0.8 core, 210 MiB. A relay: 0.6 core for 208 fetches a second, 55 MiB |
| CPU for a cold fetch, on one busy machine (`benchmarks/measure.py fetch-cpu --records 970`, recorded in bf4c612) | 0.7 ms each | A server: 0.70 to 0.72 ms. A relay, **missed**: 0.95 to 1.01 ms, 37% of it in the kernel |
| `hostile`: longest gap in receipts, outside the restart of all servers | 3 s | 1.9 s |
| `hostile`: `submit` | p99 1.5 s | **Missed:** 1.58 / 4.73 s. That includes the restart. Without any fault it is 1.2 / 1.4 s. |
| `ramp`: sustained sends | 18,000/s | **Missed:** 4,000/s with a `submit` p99 under 3 s. At 8,000/s it was 6.1 s, and none failed.⁷ |
| `ramp`: recovery from 12,000 sends a second | 5 s | **Missed:** 14 s. 47,612 sends were refused, and 2,991 ended `unknown`. |
| `chaos` | No violation | None. Its outages led to 2,295 refused sends, no unknown one, and 722 stale fetches. |

5. A new send waits for an offer, for its slot to end, and for the release. With later mixes, one run with 10 servers on a busy machine took 3.04 s (recorded in 0772b7e).
6. In the run without desks, one slot's receipts took 11.5 s. That was not traced.
7. With `p99_limit_ms` set to 3000 in the trace's header. At the profile's own 1.5 s, which is hardly above the p99 without load, it is 500 to 1,000/s. Every send of a slot passes one entry and one exit; the servers used 0.3 core.

### On one machine

Three runs each at 0772b7e, on one 32-core virtual machine. The replays have 40 servers and `--rtt-ms 100`.

| Measure | Result |
|---|---|
| `qcf-lab phone`, alternately with 2f3b8f5: 560 records | 0.90; 0.90; 0.93 s, against 1.94; 1.84; 1.77 s |
| The same with 970 records | 1.14; 1.13; 1.13 s, against 2.17; 2.12; 2.19 s |
| `outage-storm --scale 0.125`: 125 reference phones, without a violation | 1.04 / 1.78; 1.04 / 2.04; 1.01 / 1.92 s |
| Its first receipt after the restart | **Missed** twice: 4.2; 2.8; 3.4 s |
| `storm` and `storm-byzantine` at `--scale 0.25` | **All six failed**, with 5,736 to 25,353 violations of P4, P5 and P6. The generator ran 7 to 37 s late at p99. |

One 32-core machine is too small for that scale. With a load of 100 to 380, 6ca69da had 5,127 and 10,252 violations there, and cf182ff had 5,392 to 16,150.
At `--scale 0.1`, neither profile had a violation in three alternating runs of each of those commits. The [promise check](../../docs/development/testing.md#the-promise-check)'s `crashes` at 500 sends a second
failed on a starved host, and passed in one run of cf182ff on a quiet one.

`generate hostile --scale 0.1 --seed 702`, replayed once with `--rtt-ms 100` and 40 servers on 16 cores (recorded in bf4c612), had no violation. One of its 6,000 sends was refused.

| Measure | Goal | Result |
|---|---|---|
| Longest gap in receipts, outside the restart of all servers | 3 s | 1.7 s |
| `submit`, outside that restart; with it | p99 1.5 s | **Missed:** 0.95 / 2.02 s; 0.96 / 4.46 s. A faulty leader's first turn adds 0.6 s. |
| A simulated fetch, with the restart | | 0.38 / 1.97 s |

### The cost of the fixes in 0.3.0

`storm --scale 0.1` with the seeds 921 to 923, replayed with `--rtt-ms 100 --direct-backlog`. The two commits ran alternately on an otherwise idle machine with 32 cores. No run had a violation or a failed operation.

| Measure | 0.2.0, cf182ff | 0.3.0, dc9e9e0 |
|---|---|---|
| 100 reference phones | 1.20 / 1.55; 1.22 / 1.63; 1.18 / 1.53 s | 1.19 / 1.59; 1.23 / 1.64; 1.24 / 1.69 s |
| `submit` | 0.71 / 1.08; 0.69 / 0.92; 0.71 / 1.00 s | 0.70 / 0.92; 0.73 / 1.07; 0.72 / 1.03 s |
| Registration | 1.90 / 2.26; 1.91 / 2.45; 1.91 / 2.38 s | 1.91 / 2.27; 1.96 / 2.31; 1.89 / 2.34 s |
| Longest gap in receipts | 1.0; 0.8; 1.0 s | 0.8; 1.0; 1.0 s |
| CPU time of the whole run | 1,337; 1,274; 1,308 s | 1,285; 1,378; 1,315 s |

### A full slot

`generate slots --servers 4 --slot-s 180 --compress-slot`, replayed with `--backbone` on 16 cores, once (recorded in abece70). The slot's 300,000 sends arrive in 3 minutes, and are then released and collected on the schedule of a 10-minute slot. Its entry is killed 2 s after its end, and its exit after 24 s. No storm runs beside it.

| Measure | Goal | Result |
|---|---|---|
| Sends saved | All | All |
| `submit` | 90 s at most | 60 / 78 s, and 79 s at most. Senders first ask between 42 and 78 s. |
