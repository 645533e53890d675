# growth-1: the checker's bound on disk omits the audit cache (open)

**How it showed.** In two runs of 300 s at 500 sends a second with liars, the disk of honest servers grew by up to 645 MiB, against the checker's bound of 258 to 343 MiB for P6.

**Likely cause, by a model's reading.** `mixing-audit/` keeps each hop that its server has attested, which is 468 bytes a row, up to 14 times. Its own limits of 2 GiB and 4,096 files keep the growth bounded, as P6 promises.
The checker allows 1 KiB for each record, and has no term for that directory.

**Options, not built.** Adding 2 GiB to the bound would hide real leaks. The samples should measure that directory by itself, against its own limit, and the rest against the present bound.

**Test.** None.
