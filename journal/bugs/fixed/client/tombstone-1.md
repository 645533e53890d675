# tombstone-1: a command that named no proxy undid a concurrent `qcf proxy`

**Found by** a model-run test that started `qcf proxy NEW` and `qcf sync` together.

**How it showed.** In 3 of 240 rounds, `qcf proxy` printed the new proxy, but the profile kept the old one, which the next send used.

**Cause.** Opening a client read the profile's proxy, and then stored it as if the caller had named it.

**Fix.** A client stores only a proxy that its caller names. One that has read a proxy just before its replacement is refused at its first connection.

**Cost.** None.

**Test.** `client_that_names_no_proxy_undoes_no_concurrent_change`, end to end.
