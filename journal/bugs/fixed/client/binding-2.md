# binding-2: a declined resend was offered again after its original was saved

**Found by** a model-run test of the command line.

**How it showed.** The source answered `n` to "You have sent this note before", and the note was kept as a draft. Once the original was saved, `qcf outbox` named the command that sends the draft, which asked nothing. The reporter had the note twice.

**Cause.** The check of [outbox-4](outbox-4.md) applied only to a draft whose send had started.

**Fix.** It applies to every stored unsent draft.

**Cost.** A note that repeats a saved one on purpose needs a confirmation once it is a stored draft. `qcf send` with a new note asks nothing, as before.

**Test.** `sending::declined_resend_whose_original_is_found_saved_needs_a_confirmation` in `qcf`.
