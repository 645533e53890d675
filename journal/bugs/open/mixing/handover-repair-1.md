# handover-repair-1: a pending handover holds back the repair of mixing shares

**Found by** a model's reading, and confirmed on the ledger's state alone.

**How it shows.** While a change of the roster is submitted and its reshare of the mixing keys keeps timing out, a server that has lost its mixing shares gets none. A key still has a quorum of holders at its start, and [is replaced each hour](../../fixed/mixing/handover-key-1.md).
Two minutes after the last submission's statements expire, repairs resume.

**Cause.** A key has one `next_sharing`, which is either a repair or the reshare to the pending roster.

**Options, not built.**

| Option | Cost |
|---|---|
| A sharing of each kind for each key | A new format of the agreed state |
| Replace a key with under a quorum of holders after a timeout | Faulty servers could then add a key to reshare, and reset the doubled timeout, after each one |

**Test.** `repair_starts_while_the_reshare_of_a_handover_times_out` is expected to fail.
