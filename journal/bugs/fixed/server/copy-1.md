# copy-1: a Byzantine server and a client could make honest servers report a backlog

**Found by** a model's review of the delayed gossip of copies, by reading. No release had it.

**Cause.** Relays limit new sends by the median of the servers' backlogs. A server's backlog is the mean age of its waiting requests, once there are 128. A client's copy of a payload that a peer had just gossiped could wait for longer than a block takes, in two ways:

- It skipped the check of its slot's start. A peer may gossip a record 3 s before its slot, so copies waited for that long.
- It waited 5 round trips for its gossip, if the peer had sent it to no other server. That is a mean age of about 4 round trips (computed), against a target of 3.

In both cases one proof of work paid for all 128 requests.

**Fix.** A copy is checked like any other payload of a client. A second copy at the same server ends the delay, so each delayed request costs a proof of work. A hedging client asks each server once, and is not affected.

**Tests.** `a_copy_of_a_record_that_a_peer_has_gossiped_before_its_slot_is_refused` and `a_repeated_copy_of_what_a_peer_has_gossiped_is_gossiped_at_once` failed without the fix. They check the pool's rules. The effect on a relay was not measured.
