# Timing what a phone's user gets

**Problem.** The storm's phones shared warm connections, had no link, no profile and a server's CPU. They reported
0.53 s at the median, while the shipped client took 1.8 s on a phone's link and had become slower with each release.
At full size the same storm gave 0.75 / 1.17 s on simulated phones, and 2.44 / 3.15 s on reference phones.

## The link

It must carry the relay's own TCP segments, since much of the wait is the handshake, slow start and the relay's socket options.

| Option | Verdict |
|---|---|
| Delay the bytes in a proxy | The proxy acknowledges at once, so there is no slow start. It is the right model of Tor, and `--proxy-rtt-ms` puts it on top of the link. |
| netem on a veth pair | Our kernels lack it, and a remote relay needs forwarding and masquerading on the host |
| A TUN device at each end | Works on one machine. A remote relay would need a packet tunnel to its host, and root there. |
| Phones on the relays' hosts | They take the relay's cores, and cannot change relays |
| **A TUN device, and a NAT on raw sockets** | Chosen. It configures nothing on the host, and is the same for a local and a remote relay. A listener with a filter that drops everything keeps the kernel from resetting the connection. Segments arrive with up to 64 kB and are split, as a network card would. |

A separately written emulator with a TUN device at each end gave 1.91 and 2.24 s for 560 and 970 records on 2f3b8f5.
This one gave 1.78 and 2.12 s on a quiet machine, and 2.07 and 2.47 s on one with a load of 50.

## The CPU

A cgroup's quota limits the sum over four cores, so one busy thread would not be slowed at all. Signals slow every
thread alike. Each stop is computed from the time that the process has really run, so a late timer costs no accuracy.

One trial decryption took 0.52 to 1.0 ms on 24 like virtual machines. That probably follows their hosts' load, so the
calibration is a moving average, renewed after each phone.

## The backlog

At the 14,000 records a second of the write path, 1.8 million take two minutes of about 500 cores, so runs used to share a network.

| Option | Verdict |
|---|---|
| Submit inside each server | Blocks hold 8,192 records: 36 s at best |
| Build a snapshot offline, and sign it with every key | Repeats the server's formats in the lab |
| **Every server derives the same records before block 1** | Chosen: 30 lines behind `fault-injection`. Founding with it takes 20 s, and registering 2,000 phones and saving their real records 20 s more. Each run has a new network. |

## What the lab itself added

| Fault | How it showed | Cost |
|---|---|---|
| Reference phones shared hosts with the load | In `outage-storm` the hosts' medians ranged from 2.26 to 3.53 s. With hosts of their own, and the stream, from 1.26 to 1.33 s. | |
| The lab started an epoch after it had written the phones' network file | A packet trace had one more request, with a response of 13 kB | 135 ms |
| Relays had names in `/etc/hosts` | The query for an AAAA record went unanswered | 50 ms |

The last two are real costs too: of the first fetch after a change, and of a relay that has a name.

**Wrong guess.** The first storm on the stream gave 1.29 s for any mailbox up to 700 records, against 0.89 s on an idle cluster.
I read that as the wait for a block among 40 servers. The two faults above were 185 ms of the difference, and
verifying the network file's change at each start was about 45 ms.

`prepare` also refused a collector with a host name, as in the manual's own example. The test's collector had an IP address.
