# long-note-period: the promise check ignored the period of a long note's first record

**Found by** the promise check. In `long_outage` and in `periods`, the rules `outbox` and `acceptances` each reported one accepted send that stayed `unknown` and final while its `period` was retained. A search then found it saved.

**Cause.** The rules were wrong. A receipt needs the manifest of each record of a note (`combine_outcomes`), and an entry shows the period of the last record. A slot has the period of its end. Both notes had two records, and spanned the end of a period of 12 s. Times count from the schedule's start:

| Scenario | Slots end at | Periods | The first may be deleted from | First `qcf outbox` |
|---|---|---|---|---|
| `periods` | 107 and 108 s | 8 and 9 | 132 s | 136.7 s |
| `long_outage` | 71 and 72 s | 5 and 6 | 96 s | 101.5 s |

The second send was killed, and printed no slot. Its note has the size of others with two records, and a later position of its log had a receipt at 72.6 s.

**Fix.** `outbox`, `acceptances` and `interrupted` share one excuse. Beside a deleted `period`, it takes only a note of several records whose first period may be deleted. A later search must then find it saved, or may refuse it if it was never accepted, unless its own period may be deleted by then too. The reference now says that the first period counts.

**Limit.** A killed or queued send reports no slot, so the rule assumes four records that end with the first slot of its period, and none before the command's start.

**Tests.** `test_missing_receipts.py`. Its cases that expect an excuse failed with the old rules. The three rules hold on both records when those are checked again.
