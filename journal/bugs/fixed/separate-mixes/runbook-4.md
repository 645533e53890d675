# runbook-4: the upgrade steps promised open slots an hour, in any order

**Found by** a model-run test of the upgrade from cf182ff.

**How it showed.** An accepted send ended `unknown` when mixes of 0.2.0 ran for 4 minutes past a period's end beside upgraded servers. Another was lost after 57 minutes of downtime.

**Cause.** A running mix of 0.2.0 still has [mix-7](mix-7.md). And an exit takes no batch in the last 5 minutes of the hour.

**Fix.** The steps restart the mixes first, and say 55 minutes. That test delivered the send when the old mixes were stopped, and after 53 minutes.

**Cost.** None. No program changed, so there is no new test.
