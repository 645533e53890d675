# last-208: a refused `qcf send` says that nothing will arrive although its text is queued

**How it showed.** A model-run test queued a text and sent it directly without a quorum. The command said that it was safe to send again, and the
next sync delivered the queued note.

**Fix.** The refusal says that the same note is still queued. `Profile::has_queued_copy` tells that.

**Limit.** The texts of the page, the outbox and the bindings still describe only the refused send.

**Test.** `refusal_says_that_nothing_arrives_only_without_a_queued_copy`.

**Since then.** [direct-304](direct-304.md) has moved the check into the report of a send, and ended that limit.
