# quorum-2: A transient read error left a server without its intact share

Found by a model-run test that failed the reads of `roster.key` with EIO for 3 s, while a change of a parameter applied. The server stayed `recovering` until it was restarted. By the code, so did one whose read failed at a start or at a handover.

**Cause.** An unreadable key file counts as damaged, and each epoch read the keys once, even if the roster was the same.

**Fix.** An epoch with the same roster keeps the keys that are in memory. A member without keys reads them again, off the event loop, after 1 s and then at doubling intervals of up to 60 s.

An engine without keys runs on a journal of its own and cannot recognize this server's votes. So when the keys arrive, the engine is replaced at once and inherits nothing, and the signing fence forgets the peers' responses. The fence then lifts as after a start.

**Rejected.** An exit on the read error would keep a server with a bad sector from the reshare that repairs it. An exit after a successful read would need a service manager.

**Cost.** A server with a damaged share reads it, and logs an error, once a minute.

**Tests.** In the simulation's `stalled_disk.rs`: `a_change_of_the_parameters_needs_no_read_of_the_roster_keys`, `a_server_votes_once_the_roster_keys_that_its_start_could_not_read_are_readable`, `a_server_votes_once_the_roster_keys_that_a_handover_could_not_read_are_readable` and `keys_that_become_readable_in_an_outage_end_it_unless_the_vote_journal_was_restored`.
