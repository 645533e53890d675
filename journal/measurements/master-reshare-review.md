# A review of the master key's reshare and of the evidence

A model that had not written the code read it at aad71e5f. No cryptographer has checked this. Unless a line names a test, it rests on reading alone. The review found four bugs:
[reshare-4](../bugs/fixed/server/reshare-4.md), [reshare-5](../bugs/fixed/operations/reshare-5.md), [reshare-6](../bugs/fixed/server/reshare-6.md) and [evidence-1](../bugs/fixed/operations/evidence-1.md). It found no fault in the proof.

| Question | Finding |
|---|---|
| Is the proof sound? | The first hash fixes the attempt, the dealer, the commitments, the members' keys, every ephemeral key and every offset before the weight. The second fixes every Y before the openings. A round that is wrong for one member has a false Y, so it passes with 1/4. |
| Does it hide? | The hidden Y follows from public values. A pad hashes the attempt, the dealer, the round and the member. A rejection opens nothing. A member's signatures let anyone recognize a Diffie-Hellman value, which the gap assumption allows for. |
| Can liars change the key? | Blocks check each constant term, and a confirmed polynomial has an honest member's confirmation. A dealer cannot cancel a coefficient, since it must know the evaluations. |
| Can 14 to 26 learn it? | Each attempt is a separate sharing with the full threshold. They can stall it. |
| Consent and replays | The attempt's id binds the proposal, and so the network and the epoch. A displaced proposal cannot return. |
| Crashes and erasure | A key is synced before its announcement, and a share before its confirmation. The signing key is copied before the old keys are erased. |
| Framing | A vote binds the network, the epoch and the view. A claim and a hop bind every value that their check uses, and their index must have the same signing key in the epoch of the evidence. |

## Remaining weaknesses

- Release 0.3 abandoned a proposal by erasing its consent, and left no mark. After the upgrade, its approvals suffice again until it expires, unless the operators abandon it again.
- A returning member that fails to read its signing key once tries again only after a restart (since fixed: [reshare-9](../bugs/fixed/operations/reshare-9.md)).
- `qcf status` still verifies a file of up to 4 MiB for each reporter without a timeout.

## Tests that became weaker

| Test | What no longer runs |
|---|---|
| `replacing_13_of_40_keeps_the_master_key_and_makes_old_shares_useless` (deleted) | That old and new shares do not combine, that 26 shares do not suffice, and that each share changes. The only simulation of 40 servers is ignored by default. |
| `reshare_can_change_the_threshold` (deleted) | That one share below the new threshold derives nothing. The number of coefficients is still checked. |
| `reshare_repairs_lost_and_damaged_shares_up_to_the_fault_limit` (deleted) | f lost shares at once above 4 servers, and the message for f + 1. One damaged share of 4 is still repaired end to end. |
| The helper `run_reshare` of `qcf-ceremony` | A change file with a `result`. No fixture has one. The check of forged endorsements is restored as `an_endorsed_roster_needs_the_signature_of_every_member`. |
| `join_stores_its_consent_only_with_the_lock_of_the_key_directory` (deleted) | The lock, which the code still takes |
| `replacement_succeeds_after_one_that_was_killed_during_its_reshare` | It now expects the killed replacement to apply too |

## One replacement with 13 servers absent

On an AMD EPYC of 32 cores, at a load average of 135, `qcf cluster replace 39` took 171 s while 13 other servers of 40 were
stopped and their directories absent (one run, without sends). With 13 of the others stopped, those 13 then returned, and a
registration got 27 valid shares.

Three of these have tests again:

| Test | Checks |
|---|---|
| `only_a_threshold_of_shares_of_one_sharing_yields_the_secret` | Every choice of an old share, a new share or none from each server, in a reshare from 4 servers to 4 and to 7. Only a threshold of one sharing interpolates to the secret. |
| `a_reshare_repairs_f_lost_shares` | Two lost shares of 7 |
| `change_file_with_the_result_of_a_ceremony_of_release_0_3_is_submitted` | A change file and key directories that 0.3.0 wrote |
