# user-4: at 32 kbit/s, repeated syncs collected none of eight due receipts

**Found by** a model-run test of the clients.

**How it showed.** Five syncs downloaded 45 kB each, and no request became saved. `qcf outbox` collected all.

**Cause.** A sync started 16 collections at once, and cancelled them after one timeout. They shared the link evenly, so none finished.

**Fix.** If the checkpoint's call shows a slow link, two collections run at a time, and a sync allows one timeout for each two.

**Cost.** On such a link a sync without a time budget takes longer, and each entry that hangs delays the others.

**Test.** `tests::shared_link::sync_collects_every_due_receipt_at_32_kbit_per_s` in `qcf-client`.
