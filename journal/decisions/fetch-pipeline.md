# The device's side of a fetch

Status: built. [reading.md](../../docs/reference/reading.md#decryption-and-commits) has the rules, and [performance.md](../../docs/performance.md#the-device) the times.

A fetch used to write each page to the profile, read it back and then decrypt it, with 35 syncs for 560 records. It now decrypts each page from
memory while the next arrives, and stores only the pages that are still undecrypted at a commit.

Medians for the reference phone, with 560 / 970 records. Each row changes one thing.

| Change | Without | With | Measured on |
|---|---|---|---|
| The pipeline, with its rare commits | 1.78 / 1.93 s | 1.27 / 1.48 s | 7 runs on a noisy host with 10 ms syncs, before the transport's gains |
| Rare commits, against one for each page | 877 / 1,109 ms; 145 / 285 syncs; 651 / 1,044 ms of CPU | 892 / 1,116 ms; 4 syncs; 599 / 957 ms of CPU | 11 runs with 0.5 ms syncs |
| Opening the congestion window with padding, for a person's fetch | 952 / 1,195 ms | 892 / 1,116 ms | The same runs |
| Not verifying known links again | 13 ms for `qcf address` | 8 ms for a fetch that ends before it dials | 40 servers and 2 links; two commands, so only an estimate |

So the overlap saves the time. Rare commits save 8% of the CPU time and nearly all syncs, and no measurable waiting on either disk.

| Rejected | Why |
|---|---|
| Committing a cursor when its page is decrypted | The next fetch's start would show servers how far decryption had come |
| A write-ahead log | It keeps deleted rows in a second file |
| Dialling before the profile is open | The profile holds the proxy. Opening takes 6 ms; a passphrase adds its Argon2id, about 0.4 s of CPU on a loaded machine. |
