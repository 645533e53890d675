# reshare-5: one liar makes `qcf change submit` wait for a roster that no block takes

**How it showed.** In [a model's review](../../../measurements/master-reshare-review.md), by reading. No release had it.

## Cause

`submit` takes the finished roster from one server's report, and believes it once 14 members have signed readiness for it. But a member stored its consent with the share that it *confirmed*, and signed from then on.
A liar that withholds its confirmation makes the attempt without proofs fail, after the 39 others have signed for that attempt's roster. If it then reports that roster as finished, `submit` keeps it until `--timeout-s`.
The statements stay valid for that check, so the liar can also mislead a repeated command.

## Fix

A member stores the share that it confirms without consent. It consents when the ledger has the result, of which a proposal has one.

| Option | Verdict |
|---|---|
| `submit` asks again after a refusal | The liar can answer again with the same statements |
| The server compares its pending roster with its ledger before it signs | A server that replays blocks from before the request would sign |
| **Consent only for the result** | Chosen |

**Test.** `no_member_signs_readiness_for_an_attempt_that_a_liar_leaves_unfinished`, which found statements. No test runs `submit` against the false report.
