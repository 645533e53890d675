# desk-109: the size of a registration showed whether it was a renewal

**Found by** a model-run test on real processes. With 1,000 entries, first registrations took 82 to 113 kB, and renewals 58 to 67 kB.

**Cause.** A registration asked only for the revocations that its profile lacked.

**Fix.** A new registration downloads the list as if it had none. A resumed one has it in both cases.

**Cost.** Up to 160 KiB for each renewal, twice a year. The [pages](desk-103.md) let a slow link spread that over several calls.

**Test.** `a_renewal_asks_for_the_revocations_that_a_first_registration_does` in the server's simulation.
