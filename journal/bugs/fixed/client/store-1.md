# store-1: repeated read errors reported an intact profile as damaged

**Found by** a model-run test of a lead.

**How it showed.** With `EIO` from some read on, for every read or for each second, third or seventh, `qcf inbox` exited with 2 and advised a new profile.
With single failures as a fifth pattern, that was 172 of 310 runs, on a current profile and during an upgrade. None does now.

**Cause.** SQLite turns `EIO` into its code for a malformed file, and the fix of [client-19](client-19.md) only read the file a second time.

**Fix.** Before it reports damage, the profile asks SQLite for the file's last `errno`. If there is one, the error is one of I/O, and says to keep the file.

That missed reads of a journal that a kill has left, in 14 of 32 runs of a second model-run test (retest-1). SQLite keeps no `errno` for a journal, so the thread's own is read too, directly after the error.

**Set aside.** SQLite's backup interface reports a failed read as such, and needs a copy of the profile in memory.

**Cost.** One `unsafe` call, since rusqlite does not wrap it. A bad sector now gives exit code 1. A process that has seen a disk error reports later damage as an I/O error too, until it starts again.

**Tests.** `repeated_failed_reads_are_not_reported_as_damage` and `failed_reads_of_a_journal_are_not_reported_as_damage` in `failing_read`.
