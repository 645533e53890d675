# review-7: Tasks whose panic nobody noticed

Found by a model-run review. Apart from [review-3](review-3.md), no input is known that triggers one.

**Cause.** Tokio catches the panic of a task whose handle is dropped. The process then runs on without its peer listener, its
transition fetcher, a relay's upstream or a mix's lane.

**Fix.** One panic hook ends a server, relay or mix with exit code 1. It does not abort, since a core dump would hold keys.

The hook alone makes things worse where strangers choose the input, since every server can be given the same one. A first version exempted only the
registration steps, on the wrong assumption that all mail is parsed there, and one mail then ended every server ([replica-1](../mail/replica-1.md)). Now
a panic fails only its own work in each connection and request of a listener, in the gateway's slow lane, in a mix's lanes and in an SMTP session.
A peer's messages have no such exemption: the replica's state cannot be trusted after a panic, and the simulation's attacks cover that input.

**Cost.** A panic no longer prints the JSON object of `--json`.

**Test.** `a_panic_in_a_detached_task_ends_the_process_and_a_caught_one_does_not` in `qcf-tasks/src/panics.rs`, and
`panic_in_a_request_of_either_pool_fails_only_that_request` in `qcf-gateway`.
