# mail-12: one empty resolv.conf disabled proofs until a restart

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** The file was empty when a server's first proof arrived. Every later proof got 451.

**Cause.** A `OnceLock` kept the failure to create the resolver.

**Fix.** Only a resolver is kept, and it is dropped after a failed lookup, so a changed file is read too.

**Cost.** A failed lookup empties the DNS cache.

**Test.** `resolver_is_created_again_after_each_failure_and_only_then` in `qcf-server/src/registration/email.rs`.
