# liar-102: beside a fast clock, a delayed upload was repeated only if it was a note

**Found by** a model-run test of 0dcaf61f. One server's clock was 2.7 s fast, and a proxy forwarded each upload 1.3 s before the end of its slot. A second upload followed in 9 of 48 syncs with a note, and in none with padding.

**Cause.** The client took a refusal to further servers unless it thought that the slot had ended. Its estimate left out the 3 s by which agreed time may lead.

**Fix.** No answer causes another upload, so that estimate is gone. A delayed upload expires by its server's own clock, and a closed slot leaves padding unconfirmed too. See [scheduled-upload](../../../decisions/scheduled-upload.md) for the costs.

**Rejected.** Adding the 3 s to the estimate. A lying leader, a full backlog and a lying server would each have needed a case of its own.

**Tests.** `no_answer_changes_the_calls_of_a_sync_or_its_end`, and `rules_that_refuse_a_note_leave_padding_unsettled_too` in the simulation.
