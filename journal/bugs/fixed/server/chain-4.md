# chain-4: each epoch added its whole configuration to every file

**How it showed.** Four local servers, 6,000 desks added in epoch 1, and then 49 changes of one number. One run of each build, at a host load of about 30; the new one is a development build.

| At epoch 50 | 0.3.0 | Now | Now, at epoch 1 |
|---|---|---|---|
| Receipt | 8,498 kB | 169 kB | 169 kB |
| A server's network file | 8,658 kB | 382 kB | 342 kB |
| Snapshot | 8,498 kB | 189 kB | 169 kB |
| A server's resident memory | 342 MB | 74 MB | 46 MB |
| CPU time of a fetch, three runs | 1.5 to 2.0 s | 0.13 to 0.16 s | 0.15 to 0.17 s |

The remaining growth of memory was not traced. Release 0.3.0 would pass 64 MiB at about epoch 390. With a network file of 69 MB, made by repeating these transitions, its server did not start and its client failed. The new client verified the old receipt against that file.

**Cause.** A transition was a checkpoint and a whole configuration, on disk, on the wire and in memory. A server also verified its whole file at each start and each change.

**Fix.**

- A transition holds a [delta](../../../../docs/reference/protocol.md#deltas). Digests and signatures are unchanged, so old chains convert without a new signature.
- Memory has only the latest configuration. An earlier epoch shares its roster, and its desks are a persistent tree (`rpds`).
- A receipt skips the epochs that keep the roster.
- A party's own checksummed copy is restored with one signature check. A profile stores rows of 64 epochs.
- A network file, change file or receipt has no size limit. Only other files and pipes stop at 64 MiB.

| Option | Verdict |
|---|---|
| Compress the files | Memory and parsing stay the same |
| One byte-level delta of the whole configuration | Every epoch would parse every desk again |
| A field for each parameter | Each new version of the parameters would need a new delta, also in the verifier |
| Any delta that gives the right digest | The first draft. A relay could inflate a client's chain, so only one delta is valid |
| Clients skip epochs as receipts do | Not built. Archives' layouts and old slots come from earlier epochs |

**Cost with thousands of epochs,** computed and not measured. A change of one number took 413 bytes, and twice that in a network file. A year of hourly changes is so about 4 MB, or 8 MB as text. Receipts do not grow with it, and a week offline is about 80 kB. These costs stay linear in the number of epochs:

- A client with a new profile, and a server or relay with an exported `network_file`, verifies one signature for each epoch: about 3 minutes for a year at a phone's 20 ms.
- A start applies every delta, and so does the export of a receipt.
- Each snapshot repeats the chain, every 10 s. An encrypted profile keeps it in the packed table that each fetch changes.

So hourly listings should be agreed state and not epochs, or a configuration should commit to the chain before it, so that one signature for each roster suffices. A change still holds all its desks, and is limited to 192 KiB.

**Tests.** `qcf-protocol/tests/core/chain.rs`, `test_compact_files` of the verifier, and `only_a_network_file_or_receipt_may_exceed_the_size_limit`. They use the new types, so they were not run on the old code; the table shows that failure.
