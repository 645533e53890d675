# recheck-5: a short read error of `synced-sizes` at a start let a server sign twice (in part open)

**Found by** a model-run test of the fix for [follower-1](bug-follower-1.md).

**How it showed.** In an outage, a server's newest vote file had lost its writes, and reads of the record failed for the first second. It signed another block in that view in 3 of 3 trials.

**Cause.** A read error gave an empty record, and the engine's first sync saved a new one over it.

**Fix.** The first engine with a signer waits up to 10 s for a record that gives a read error, and then logs the error.

**Cost.** A bad sector in the record delays one start by 10 s.

**What remains.** A record that is unreadable for longer shows no loss, like a damaged one. Left to try: treat that as a restore, which would keep such a server from ending an outage.

**Tests.** `engine_waits_for_a_record_that_is_unreadable_for_a_second`, seen to fail without the fix. `missing_write_loses_its_view_if_the_record_stays_unreadable` is expected to fail.
