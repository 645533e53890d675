# strand-1: a lost mixing key loses accepted sends, and their senders learn of it

**How it showed.** By reading. A key may have only 27 holders. If 13 of them are Byzantine and one other loses its shares before a repair, its
batches wait until the operators abandon the key.

**Why it cannot be prevented.** That is a 14th fault. A key must become active with 13 servers silent, so with 27 holders, of which 14 are
honest. A threshold of 13 would let the Byzantine servers decrypt alone. So at 40 servers no choice of these numbers survives a 14th fault.
[Repairs](../../../decisions/mixing-handover.md) add the missing holders once they return, which closes the window.

**What the sender learns.** No code changed for this entry. Each way is tested:

| The sender | Learns | Test |
|---|---|---|
| Sent directly | `refused`, or Incomplete for a part of a long note, and keeps her note | `a_lost_key_takes_no_envelope_and_its_batches_end_when_the_operators_abandon_it`, `tests/sending/collection.rs` |
| Queued the note | Every sync lists it as possibly lost ([abandon-1](../client/abandon-1.md)) | `syncs_of_the_usual_shape_report_the_note_of_an_abandoned_batch` |
| Wiped her profile | A restore from her codename lacks the request, or does not mark it as accepted | `tests/codenames.rs` |

A sender who has wiped her profile and kept no codename has nothing by which anybody could tell her.
