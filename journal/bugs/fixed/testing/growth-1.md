# growth-1: the checker's bound on disk omitted the audit cache

**How it showed.** In two runs of 300 s at 500 sends a second with liars, the disk of honest servers grew by up to 645 MiB, against the checker's bound of 258 to 343 MiB for P6.

**Likely cause, by a model's reading.** `mixing-audit/` keeps each hop that its server has attested, which is 468 bytes a row, up to 14 times. Its own limits of 2 GiB and 4,096 files keep the growth bounded, as P6 promises.
The checker allowed 1 KiB for each record, and had no term for that directory.

**Fix.** The lab and the promise check sample that directory by itself, and hold it to 2,176 MiB. The rest keeps the earlier bound. Adding 2 GiB to that bound would have hidden real leaks.

**Not confirmed.** The two runs were not repeated. If the rest of the disk exceeds its bound in such a run, the growth has a second cause.

**Tests.** `audit_cache_has_a_bound_of_its_own` and `test_growth_of_the_audit_cache` check the rules. No test checks the samplers.
