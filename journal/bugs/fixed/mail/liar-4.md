# liar-4: a proof with 150 kB of logos never registered on a slow uplink

**Found by.** A model-run test of lying servers on cf182ff, in its control without a liar.

**How it showed.** With 7 servers at 256 kbit/s the command ended after 60 s with status 408.

**Cause.** That of [mail-3](mail-3.md).

**Fix.** That of mail-3.

**Cost.** That of mail-3.

**Test.** Those of mail-3 and mail-11.
