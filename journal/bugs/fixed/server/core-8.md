# core-8: Two erased sibling nodes were never repaired

Found by a model-run test that erased the roots of two neighboring extents on every server. The mailbox stayed unreadable, with all records intact.

**Cause.** The repair of an extent took its sibling's root only from the disk or from a peer's copy of that frame, so the two waited for each other.

**Fix.** A copy, the server's own or a peer's, holds each damaged node computed from its children or records, recursively. The result is still
written only if it verifies against the head.

**Cost.** A peer reads the subtree below a damaged node, as far as its nodes are damaged.

**Tests.** `erased_nodes_are_computed_from_the_records_without_a_peer` and `a_peer_whose_nodes_are_erased_too_supplies_them_from_its_records` in `qcf-store`.
