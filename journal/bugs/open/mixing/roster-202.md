# roster-202: a few dead servers block a large removal (open)

**Found by** a model-run attempt to break [shrink-1](../../fixed/mixing/shrink-1.md), whose cost it is. Ten servers approved a roster of seven, of which two were dead. The change never applied, although seven servers tolerate two faults.

**Cause.** The reshared key keeps the old threshold t, and must have t honest holders. A silent member may be honest and slow, so the reshare waits for t + f' of them. From 40 servers, a roster of 38 tolerates its full 12 silent members, one of 37 tolerates 11, and one of 27 tolerates 5.

| Option | Why it was not built |
|---|---|
| After a timeout, count the silent members as faulty | If they were only cut off, the liars among the holders could then strand accepted sends |
| After a timeout, lower the threshold | Liars could force that by their silence, which is shrink-1 again |
| Encrypt the dealings to lasting keys, with proofs, as the master key's reshare does | It would fix this, since absent members could open their shares later. It is a new protocol for 11 keys at once |

**What to do.** Remove the dead servers themselves, or fewer servers at a time: a step that removes two always tolerates the new roster's fault limit. `qcf change inspect` names the number that must take part.

**Test.** `a_large_removal_applies_beside_the_dead_servers_that_the_new_roster_tolerates` is expected to fail.
