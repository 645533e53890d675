# shrink-1: a withdrawn change to a smaller roster let f servers decrypt the open batches

**Found by** a model's review, as reshare-7, and then by a model-run test on real processes. Seven servers approved a roster of six and abandoned it. The share files of two servers then interpolated to the key of the open batch.

**Cause.** The pending roster must hold its shares before the change applies, or faulty servers could leave accepted sends without a key. A sharing had the threshold f + 1 of its receivers.

**Fix.** A reshare keeps the current roster's threshold if that is higher, and a slice takes as many shares as its key needs. The reshare finishes only with that threshold plus the new fault limit of holders, so the honest ones still suffice.
I also added a rule against rosters whose quorum is f or less, and removed it: a proposal already keeps a quorum of the current servers.

| Rejected | Why |
|---|---|
| Dealers stop once they have abandoned the change | It passes the first script, and not a withdrawal after the dealings |
| Make the change irrevocable before the reshare | A new roster that then stalls leaves the same shares behind |
| Reshare after the change has applied | The departing holders may be gone, and too few of the others honest |
| Let the change wait for the old keys' batches | Any sender could delay a removal by five slots, and liars their own |
| Mask the shares until the change applies | A new protocol, whose unmasking must succeed beside f liars of either roster |

The first review had rejected the higher threshold, because a quorum of 37 servers has only 13 honest holders. Requiring more holders answers that.

**Cost.** A large removal tolerates fewer silent members ([roster-202](../../open/mixing/roster-202.md)). Between the reshare and the erasure of its shares, the smaller roster's quorum can still derive the master key: at least 19 of the 40.

**Tests.** `a_withdrawn_change_to_a_smaller_roster_lowers_no_threshold`, which was an expected failure; `a_reshare_to_a_smaller_roster_keeps_the_threshold_and_waits_for_enough_honest_holders`.
