# client-19: one failed read was reported as a damaged profile

**Found by** a model-run test of the client that failed single reads ([app-1](app-1.md)).

**How it showed.** A command exited with 2, and advised a backup or a new profile for an intact file.

**Cause.** SQLite turns `EIO` into its code for a malformed file.

**Fix.** After any finding of SQLite, the profile checks the whole file, or is opened again. If that passes, the error is one of I/O.

**Set aside, and wrong guesses.** The first guess was that only SQLite's `errno`, an unsafe call, tells the two apart. Reading the file through a second descriptor would release the process's locks on it.
A read that failed twice still counted as damage, until [store-1](store-1.md).

**Cost.** One read of the file after such an error.

**Test.** `failing_read::one_failed_read_is_not_reported_as_damage` fails each read of two commands in turn.
