# mix-7: at a period's end, a short outage of a mix lost accepted sends

**Found by** a model-run test of the mixes.

**How it showed.** The exit of a period's last slot was down for 140 s. Its accepted send ended `unknown`, and was never delivered.

**Cause.** A record's expiry is 180 s after its period at most, and blocks took a group only until that expiry.

**Options.**

| Option | Verdict |
|---|---|
| Give the last hour's slots the next period | Its logs do not exist yet, so receipts would wait for up to 57 minutes. Opening them early changes which roots a header has, and so how stored receipts verify. |
| Give those records a later expiry | A slot that is open during an upgrade would have real records with one expiry and cover with another, which exposes them |
| The same, switched on by a new version of the parameters | Sound, but a network keeps the bug until its operators make a change |
| **Keep every record's bytes, and let blocks take a group until its slot's end plus an hour** | Chosen. It only widens the rule, so every stored block stays valid. |

**Fix.** A slot has a release deadline, and a log closes an hour after its period. Everything that had read the expiry as "no later block can hold this" follows:
the mixes' erasure, the replay index, the pass counts, the time at which a reader stops reading a period, the sender's wait, and the search that proves a refusal.
Records with work keep their expiry.

Release 0.2 dropped pass counts at the expiry, and the header commits to them. So a block that drops them then still executes, but gets no vote. A snapshot
of that hour whose replay index lacks the last expiry is rebuilt from the logs.

**Cost.** In a period's first hour, a fetch also reads the end of the previous period's log, and the replay index holds up to two hours. A search for an absent record of the last hour proves
the refusal up to 57 minutes later. Logs are deleted when they were before, so a delayed record stays as long as a punctual one of its slot. A period under two hours
gives its last slots half a period. The last hour's records still share one expiry, and so one date.

**Tests.** `last_slot_of_a_period_outlasts_55_minutes_without_its_mixes` in `qcf-mix`, and `tests::mixes::period_end` in `qcf-client`. In `qcf-server`:
`a_group_is_taken_once_between_the_last_expiry_of_its_period_and_its_release_deadline`, `a_rebuilt_index_holds_the_records_with_a_last_expiry_until_their_period_closes` and
`a_block_that_drops_a_pass_count_like_release_0_2_is_executed_and_gets_no_vote`.
