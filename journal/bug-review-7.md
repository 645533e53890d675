# review-7: Tasks whose panic nobody noticed

Found by a model-run review. Apart from [review-3](bug-review-3.md), no input is known that triggers one.

**Cause.** Tokio catches the panic of a task whose handle is dropped. The process then runs on without its peer listener, its
transition fetcher, a relay's upstream or a mix's lane.

**Fix.** One panic hook ends a server, relay or mix with exit code 1. It does not abort, since a core dump would hold keys.

The hook alone would have made things worse in one place. A registration step runs third-party parsers on a stranger's mail, and every
server gets the same mail, so one panic there would stop the network. Those steps already caught their panics, and still do.

**Cost.** A panic no longer prints the JSON object of `--json`.

**Test.** `a_panic_in_a_detached_task_ends_the_process_and_a_caught_one_does_not` in `qcf-server/src/daemon.rs`.
