# speed-301: a server that is copying the state at the release drops notes and confirms padding

**How it showed.** In a model-run test, a server gave the terms of a sync, fell over 64 blocks behind, and was in a state transfer at the release. In four runs, 5 of 64 notes were unconfirmed, and no padding was. Only those profiles then downloaded manifests, which a watcher sees.

**Cause.** A submission needed a serving tip, and room in the event loop's queue of commands. The verdict needed neither at that instant, and its nonces waited through the transfer.

**Fix.** Every upload takes a `SubmissionPermit` at its release, which holds both. Without one it stays unsettled, whatever it holds.

**Not covered.** By reading, damage to an envelope between its append and its acceptance still fails only a note.

**Test.** `server_that_is_catching_up_at_the_release_confirms_no_padding`.
