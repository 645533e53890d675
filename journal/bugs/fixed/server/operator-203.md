# operator-203: upgraded servers exited at every start

**Found by** two model-run tests of the upgrade from 0dcaf61f (also as clients-204). A start executed stored blocks with the wider manifest entries, and got another digest.

**Fix and tests.** [The header has a version](../../../decisions/header-version.md).
