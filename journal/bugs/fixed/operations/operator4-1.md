# operator4-1: a core dump of `qcf change join` held the share

**Found by** a model-run test of the operator's tools.

**How it showed.** SIGQUIT during a waiting `change join` left a core file with the share, which no handover erases.

**Cause.** [field-87](../client/field-87.md) disabled core dumps only for clients, and the unit's limit does not cover a shell.

**Fix.** Every `ceremony`, `change` and `server` command disables them, except `server run`, whose service manager does.

**Cost.** Only root can attach a debugger to these commands.

**Test.** `commands_that_load_keys_cannot_dump_core`, seen to fail without the call in `change`.
