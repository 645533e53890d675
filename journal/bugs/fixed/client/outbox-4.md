# outbox-4: a refused resend was offered again after its original was found saved

**Found by** a model-run reading, and repeated on real processes.

**How it showed.** The resend of an unknown request was refused, and a search then found the original saved. `qcf outbox` named the command that sends the draft, which asked nothing. The reporter had the note twice.

**Cause.** The checks for copies looked only for entries without a receipt, and for later entries of a refused one. The page and the bindings also called a refused entry safe to send again after its resend.

**Fix.** If a draft's send has failed and a saved entry has its recipient and note, the command line and the page say so and ask. `describe_entry` explains a refused entry in every interface.

**Set aside.** Storing which entry a resend repeats. It would miss the drafts that profiles already hold, and a note that was typed again.

**Cost.** A script that sends one text several times needs `--yes` to send a refused one by `--draft`.

**Tests.** `sending::failed_resend_whose_original_is_found_saved_needs_a_confirmation` in `qcf`, and `tests::outbox::copy_of_a_note_is_found_while_it_has_no_receipt_and_after_its_refusal` and `refused_resend_of_a_saved_note_is_not_called_safe_to_send_again` in `qcf-client`.
