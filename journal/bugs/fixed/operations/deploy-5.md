# deploy-5: `server check` during a handover reported a lost share

Found by a model-run test that ran the check beside repeated reshares. It advised a reshare for a server that was active.

**Cause.** The check reads the roster and then the keys. A handover in between erases that roster's keys.

**Fix.** Each repetition of a failed check ([tombstone-4](tombstone-4.md)) reads the server's saved changes again.

**What failed.** The first fix only warned if the server held the keys of a pending reshare. A share that was really lost then passed, as an earlier bug's script showed.

**Cost.** A server that stops between the erasure and the write of its change fails the check until its next start, unless a relay supplies the change.

**Test.** `check_reports_a_lost_share_beside_a_pending_reshare_unless_its_handover_is_saved_meanwhile`.
It was seen to fail with the first fix's warning, and without the second read of the changes.
