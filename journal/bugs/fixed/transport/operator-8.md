# A profile was stranded although the relay of its network file ran

**Found by** a model-run test of the operator's runbooks.

**Symptom.** One change replaced relay A by B, which a profile learned. B was lost, and a second change listed C. Every command of that profile then failed with
"no relay is available", while a new profile with the same file worked through A.

**Cause.** The list of the stored transitions replaced that of the file, and nothing fell back.

**Fix.** If no listed relay connects, an operation asks the file's former relays once, on a transport of its own with the same proxy, and only for transitions. If those change the
list, it connects again. No request for a server goes to a removed relay, which [may have been seized](../../../decisions/relay-changes.md). A relay without a quorum asks its file's former relays too.

**Cost.** A removed relay sees the network address and the epoch of a client with an old file whose listed relays all fail. One that drops packets adds 12 s to that failure.

**Tests.** `roster::client_whose_latest_relay_is_lost_learns_the_next_from_the_relay_of_its_file` in qcf-relay.
