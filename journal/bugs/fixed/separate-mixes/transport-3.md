# transport-3: without a quorum, no command finished an interrupted upload

**Found by** a model-run test of a lead.

**How it showed.** In the simulation, `resolve_outbox` left the entry unconfirmed, although its entry mix ran and its slot was open.

**Cause.** The upload's deadline came from a fresh checkpoint.

**Fix.** Without one, the outbox, a watch and the page upload the same bytes for one timeout. The entry rejects them if the slot has closed.

**Set aside, and wrong guesses.** A sync still asks no mix without a quorum, since it has used its timeout by then.

**Cost.** One upload for each such entry and turn.

**Test.** `outbox_finishes_an_interrupted_upload_without_a_quorum` in `qcf-client`.
