# abandon-1: a queued note of an abandoned batch stays Accepted

**How it showed.** A model's review found it by reading, and a model-run test of 0dcaf61f showed it: the note was lost, and the outbox said
that the servers deliver it.

**Cause.** Only a manifest told the outcome, and no sync may ask for one.

**Fix.** A sync stores the key number and the last slot of its note. The terms of every sync name the first unfinished batch, so a later one
learns that the note is delivered. If the parameters abandon the key before that, the entry becomes `KeyAbandoned`, is not accepted, and
every sync lists it in `possibly_lost_ids`. The user can send it again, or collect its receipt. An upload whose manifests were deleted
before the next sync had left the queue silently, and is now listed too.

**Cost.** No request. A note that was delivered between the last sync and the abandonment is reported as well, and so is an older one whose
entry 0dcaf61f stored under a key that is abandoned already. Profile format 6 has the new status.

**Test.** `syncs_of_the_usual_shape_report_the_note_of_an_abandoned_batch`, `sync_reports_an_upload_whose_manifests_are_deleted`, and the
model test of the [queue state](../../../decisions/queue-state.md).

**Wrong guesses.** Queueing the note again without asking looked right. But the parameters do not say which batches of the key had finished,
and a full batch can finish before its slot ends. So it could arrive twice.
