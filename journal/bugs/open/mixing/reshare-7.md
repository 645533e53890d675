# reshare-7: a withdrawn change to a smaller roster lowers the threshold of the keys in use (open)

**How it shows.** Seven servers approve a roster of six, and the change expires after the mixing key has been reshared. The roster still has seven servers and a fault limit of 2, but two of them hold
shares that decrypt. With 40 servers, removing one to three lets 13 decrypt in place of 14. Honest servers erase those shares, and a new key takes over after the slots that are open.

**Cause.** The pending roster must hold its shares before the change applies, or faulty servers could leave accepted sends without a key. A sharing has the threshold f + 1 of its receivers. The master key has the same limit.

**What bounds it.** Only a change with a quorum of approvals and the new roster's readiness starts that reshare. The servers that decrypt are more than the approved roster's f, so they could do the same
once that change had applied. The harm is that operators who withdraw it may believe the old limit to hold.

| Option | Why it was not built |
|---|---|
| Keep the old threshold in the reshare | A sharing is sure of only n - 2f honest holders, which is 13 with 37 servers. Liars could then withhold accepted sends. It would be safe for 38 and 39 servers only, and needs a threshold for each key in blocks, the combiner and the verifier. |
| Reshare after the change has applied | The departing holders may be gone, and too few of the others honest |
| Let the change wait for the old keys' batches | Any sender could delay a removal by five slots, and liars their own |
| Mask the shares until the change applies | It is a new protocol, whose unmasking must succeed beside f liars of either roster |

A proposal that lowers the fault limit now says so, and from when. That is no fix.

**Test.** `a_withdrawn_change_to_a_smaller_roster_lowers_no_threshold` is expected to fail.
