# operator-11: the documented install stopped every server

**Found by** a model-run test of the operator's tools. Installing `qcf-operator` over the package `qcf` of release 0.1 ran `systemctl disable --now` for the server and the relay.

**Cause.** The packages conflicted, so apt removed `qcf` first, and its `prerm` stops the services. An installed `prerm` cannot be changed.

**Fix.** `qcf` and `qcf-operator` now only replace each other's files. dpkg drops a package whose files are all replaced without running its `prerm`.

Giving the operator's build the name `qcf` was rejected: it would do the same to those who installed `qcf-operator` 0.2.0. The two packages of 0.2.0 declare their conflict themselves, which no later package can undo, so the runbook says to keep the installed name.

**Cost.** None measured or expected.

**Test.** `packaging/test-deb-upgrade`, which fails with the earlier control fields.
