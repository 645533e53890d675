# history-105: requests were dated up to 77 minutes late after a change of the slots

**Found by** a model-run test of 0dcaf61f, which checked a recorded history.

**How it showed.** After a change of a slot setting and any later change, a device dated earlier requests 57 minutes after their slot. A follow-up could be listed before its request.

**Cause.** A lookup by time used only the latest epoch's table, which drops expired terms, and answered with that table's first slot. The record's time then fell back to the formula of release 0.1.

**Fix.** A lookup by time takes the latest epoch that has terms for that time, as one by number did. The old formula applies only on a network that began with parameters of version 1, and otherwise a record without a slot has no time. This also corrects the end of abandoned slots in a restore. A restore's `complete_until_ms` had assumed the latest slot length, and now uses the slots of its time.

**Limit.** A message that 0dcaf61f stored with a late time keeps it.

**Cost.** `Record::estimate_time_ms` returns an `Option`.

**Tests.** `later_changes_alter_no_earlier_slot_layout_or_record_time` and `record_whose_expiry_no_slot_gives_has_no_time`.
