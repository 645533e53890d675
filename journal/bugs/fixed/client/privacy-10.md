# An accepted send was called unknown or misaddressed

**Found by** a model-run test of a source's steps with 600 s slots.

**Symptom.** While a send waited for its slot, `qcf thread` called it unknown, and `qcf restore` said to check the address. Both invite a second send. `qcf codename`
showed no word until its backups had receipts.

**Cause.** The thread printed the JSON name of the outcome, and the restore knew only two reasons for finding nothing.

**Fix.** The thread says that the note awaits its receipt. A restore that finds nothing says, also on the page, that a recent request may still be on its way. On a
terminal, `qcf codename` shows the words before it waits, and says that they are not ready. The JSON is unchanged.

**Cost.** None measured or expected.

**Tests.** `sending::send_that_awaits_its_slot_is_called_neither_unknown_nor_misaddressed`.
