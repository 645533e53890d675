# server-3: A full disk that also held the keys never freed itself

Found by a model's reading of the fix of [known-10](known-10.md), and shown by two model-run tests with both directories on one tmpfs (one as fence-4). The packages put both
below `/var/lib`.

**How it showed.** Each of 12 starts ended with "the disk of key_directory is full", and the expired periods stayed.

**Cause.** The start checked the key directory's disk before it opened the store.

**Fix.** Such a start goes on as with a full data disk: it hears its peers for 20 round trips, deletes what has expired, and exits with the cause. A server
with a full disk runs no engine, so it signs nothing, and no failed write of the vote journal ends it early. It repairs no key file or journal either.

**Cost.** Such a start takes 2 s to fail.

**Test.** `a_server_whose_key_disk_is_full_deletes_its_expired_periods` in `end_to_end/resources.rs`.
