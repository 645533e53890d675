# The read rates behind `qcf plan`

The model counts each fetch as its download plus 100 kB. It gives a server's core 200 MB/s of that, and a relay of 2 cores 150 MB/s.

By that count, and as recorded in commit 2ad04a2, a server on one pinned core of an AMD EPYC carried 290 MB/s over loopback, beside all writes and
registrations of a roster of 4. A relay carried as much on 0.93 core. On slower virtual machines with a tunnelled network, a relay took 0.6 core for
70 MB/s. Reads of 4,800 records, as after 8 hours offline, took each process 2.8 ms, or half as much for each byte.
