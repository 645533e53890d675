# field-87: a core dump held the codename

**Found by** a model-run test that tried other projects' public bug reports on qcf.

**How it showed.** SIGQUIT during `qcf send --temporary` left a core file with the codename, the recipient and the note.

**Cause.** Nothing disabled core dumps.

**Fix.** Every client command first sets `RLIMIT_CORE` to 0. On Linux it also clears the dumpable flag, since the limit does not apply to a piped `core_pattern`.

**Cost.** Only root can attach a debugger to a running client command.

**Test.** `terminal::client_command_cannot_dump_core`.
