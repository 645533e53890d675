# Testing the store's syncs

## Problem

The store's tests, and the server's, passed with both `fsync` calls removed. The power loss test built the
crashed file from what the store claimed to have synced, and the simulation cut each segment at the size in its header.
Both trusted the code under test.

## Options

| Option | Verdict |
|---|---|
| A FUSE file system or `dm-flakey` | Real, but needs privileges and a third-party program, and a seed cannot replay it |
| A file system trait with an implementation in memory | The store's real file code would not run, and a type parameter would reach the server |
| **A type with the methods of `std::fs::File`, swapped in by a Cargo feature** | Chosen. The files are real, and the type keeps the earlier versions of what no sync has covered. |

The library for atomic replacement made its own system calls, which no test could see. Ten lines of our own replaced it.

The tests fail the device at every system call of a workload, and open seven images of each failure. They then reopen
the files as after a process crash, and cut the power again. Writing them showed two faults of 0.1. After a process
crash, a segment's name, or a new directory's, could still be unsynced when entries in it were confirmed. Opening now syncs both.

## Mutations

`cargo-mutants` 27.1 ran on `file.rs`, `snapshot.rs`, `owner_tables.rs`, `store.rs`, `scrubber.rs`, `period/` and `block_log/`,
with the store's own tests. A first run was stopped at about 140 mutants, because two tests hung instead of failing. Its survivors
showed that nothing tested the difference between damage and other errors of the operating system, nor the truncation at opening. After
those tests were added:

| Mutants | Caught | Timed out | Did not compile | Survived |
|---|---|---|---|---|
| 447 | 372 | 12 | 35 | 28 |

Twelve of the survivors mattered, and a second run of the survivors confirmed that each now fails a test:

| Survivor | Consequence |
|---|---|
| Any checksum seed for block log entries (4) | The format was not pinned |
| A later segment version, or a failed read, taken for damage (4) | Good data is skipped or rewritten |
| The height limit of a damaged segment (2) | Blocks are pruned early |
| No sync when a segment is sealed | A confirmed block is lost. Only a race reached this branch, so the code lost its other sync. |
| A repair against a head that ends before the extent | A panic |

Sixteen remain. Twelve change a boundary, a tie or the slack of a size limit with no effect on a result. Four need an error that the fault
injection cannot produce: `EINTR`, or two different errors in one call.

The tool does not delete statements, so each of the 12 sync calls, and the write of the snapshot's copy, was also removed
by itself. Each removal failed at least one test. So did each of the two original mutations.
