# The consensus engine and how it is wired

The fence later got a mark for restored servers ([restore-fence.md](restore-fence.md)), and a faster rule for stalls ([outage-recovery.md](outage-recovery.md)).

**Problem.** Forty servers at 100 ms must finalize a block in three hops, name the signers of a receipt, and survive 13 liars. Writing a BFT engine would have been the riskiest code in the project.

**Choice.** Commonware Simplex 2026.10.0, for ordering digests only. Everything below was decided by reading its source, not by building both sides, except where a number is given.

| Part | Options | Choice and reason |
|---|---|---|
| Blocks | The engine's `marshal`; our own chain | Our own. Proposals that name records by id and state transfer both need control over how a block arrives, and `marshal` adds two archives with their own syncs. The plan had been to use it. |
| Signatures | The engine's BLS multi-signature scheme; our own scheme type | Our own, on the same `blst` calls. Receipts then sign our format and name roster indexes, so an engine upgrade cannot change them. It checks the subgroup once for each certificate, not for each vote. |
| Leaders | Stable terms; one view each | One view each. A censoring leader then costs one block interval, not a term. |
| Leader order | Fixed; reshuffled; reshuffled with penalties | With penalties. In the unit test, 13 silent leaders waste at most 60 of 4,000 views, against 1,300 without. |
| Epoch end | Empty blocks until one is final; propose the same block again | The same block, so that every server starts the next engine from one digest. |

## Never signing twice

| Option | Cost | Gap |
|---|---|---|
| A highest-view mark in the key directory | One more fsync a view | Misses a rollback within a view |
| The whole vote journal in the key directory | None | A restored image of the whole disk |
| Ask a quorum for our latest votes at each start | One round trip | Peers may lie, or have restarted too |
| Sign only above a block that holds a fresh nonce | About one block at each start | Deadlocks if everyone restarts |

We use the second and fourth, and the third only when the network is stalled.

**Wrong guess.** The fence was first a flag that let a running engine start to sign. The engine marks a nullify vote as sent even when signing returned nothing, and its retry is then broadcast without being journaled. After a crash that server could have finalized the same view. Lifting the fence now starts a new engine.

**Wrong guess.** We first wrote that liars cannot get an honest leader penalized. They cannot cast the 27 nullify votes, but they can spread the honest servers' view entries and so eat the timeout's slack. [leader-timing.md](leader-timing.md) has that attack and its fix.
