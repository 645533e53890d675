# client-10: without a quorum, a source's sync failed in place of being stale

**Found by** a model-run test of the client.

**How it showed.** `qcf sync` exited with 1 although two of four servers answered.

**Cause.** A sync without a due mailbox asked only for a fresh checkpoint.

**Fix.** After half the timeout it also asks for the head of a random mailbox, and is stale if a server shows one. Calling every failure but the link's stale was suggested, and would be wrong when no server answers.

**Cost.** One more request in an outage.

**Tests.** `tests::shared_link::sync_of_a_source_without_a_quorum_is_stale_unless_no_server_answers` in `qcf-client`.
