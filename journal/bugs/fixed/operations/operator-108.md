# operator-108: `change submit` exits with 0 for a `--reshare` that lost its epoch

**Found by** a model-run test.

**Cause.** A configuration does not name its proposal. A command that had not seen its own reshare finish compared only the servers and the parameters, which two reshares have in common.

**Fix.** Without a pending reshare, a server reports the one that made the current roster. The command fails if f + 1 servers attribute the epoch's roster to another proposal.

**Limit.** The servers no longer report it once a further reshare has started, and the command then exits with 0 as before. A proof would need the proposal's digest in the configuration.

**Cost.** One query to each server when an applied change of the roster is submitted again.

**Test.** `reshare_is_reported_as_applied_only_for_its_own_proposal`.
