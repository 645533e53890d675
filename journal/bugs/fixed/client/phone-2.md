# phone-2: `qcf codename` exited with 0 while a note was being sent

**Found by** a model-run test of the clients.

**How it showed.** While the page did the work of a send, `qcf codename` exited with 0 and `back_up_requests` returned no id. A wipe then destroyed the note.

**Cause.** Both looked only at outbox entries and backups. Only the page also counted the drafts that are being sent.

**Fix.** All three use `Profile::list_unfinished_sends`, which reads the three lists in one transaction.

**Cost.** `unconfirmed_requests` and `back_up_requests` can hold the id of a draft. Neither waits for another call's send.

**Tests.** `sending::codename_is_not_ready_while_a_draft_is_being_sent` in `qcf`, and `test_cancelling_a_task_closes_its_connections` in `test_bindings.py`.
