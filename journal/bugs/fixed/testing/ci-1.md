# ci-1: a hop's metered cost depended on the thread count

**Found by** CI, which refused a submission: `results_and_metered_costs_do_not_depend_on_the_thread_count` failed. A model-run test then saw it fail in 200 of 200 runs by itself.

**Cause.** The meter belongs to a thread. `check_openings` loaded the generators inside `rayon::join`, and their seed's hash was metered on whichever thread took that job. On a busy machine the caller kept the job, so the test passed there.

**Fix.** The verifier loads the generators before the join. The other parallel closures of `qcf-mixnet` and `qcf-crypto` were read, and call nothing that is metered.

**Cost.** None. **Test.** That one, unchanged.
