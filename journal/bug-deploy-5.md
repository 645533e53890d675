# deploy-5: `server check` during a handover reported a lost share

Found by a model-run test that ran the check beside repeated reshares. It advised a reshare for a server that was active.

**Cause.** The check reads the roster and then the keys. A handover in between erases that roster's keys.

**Fix.** If the server holds the keys of the reshare that ends that epoch, the check warns, and asks to be run again.

**Cost.** A share that is really lost is only a warning while the reshare that repairs it is pending.

**Test.** `check_reports_no_lost_share_after_a_handover_that_it_has_not_seen`.
