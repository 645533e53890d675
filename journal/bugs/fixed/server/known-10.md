# known-10: A full disk could not free itself

A known limit of docs/development/storage.md. Deleting a period took a snapshot, and a snapshot takes space, so the server exited at every start although
its periods had expired.

**Fix.** Deleting is a rename and a truncation ([core-5](core-5.md)). After a write has found no space, the server deletes what has
expired at the highest checkpoint that it has verified, and then exits with the cause as before. One that has just started first runs for 20
round trips, to hear its peers. Its next start has the space ([server-3](server-3.md) extends this to the key directory's disk). Opening the store no longer fails if it cannot rewrite the snapshot's copy.

The wall clock is not used: a wrong one would delete retained records. A reserve file was set aside, since a service manager's restarts would
use it up long before anything expires.

**What remains.** Agreed time stands still while more than f disks are full, so nothing expires then.

**Cost.** A start on a full disk takes 2 s to fail.

**Test.** `a_server_that_starts_on_a_full_disk_deletes_its_expired_periods_before_it_exits` in the simulation.
