# core-103 (history-104): receipts became invalid after a change of `mailbox_bits`

**Found by** two model-run tests of 0dcaf61f.

**How it showed.** Once a change had dropped the layout of a deleted period, `qcf receipt export` failed for that period's saved requests.

**Cause.** A slot took its mailbox count from the latest epoch that had the slot's terms. That epoch's first layout also stands for all earlier periods, so the lookup gave a wrong answer and no error.

**Fix.** `Network::get_period_layout` takes the last epoch that began while the period was retained. No change can alter a retained period, so the answer is the same under every later epoch, and stored blocks execute as before. Slots, `get_table_layout`, `get_latest_layout` and the search for a record all use it.

**Wrong guess.** Failing for a period before an epoch's first layout is not enough, since a change may also set that layout's `first_period` to 0. Nor can that case be an error, because the rules for stored blocks allow it.

**Cost.** A lookup of a deleted period is linear in the number of later epochs.

**Test.** `later_changes_alter_no_earlier_slot_layout_or_record_time` applies seeded changes, and compares every earlier answer after each.
