# Contradictions in the documents

A model found 29 contradictions in the documents of commit 0dcaf61f. Another compared each with the documents and the code of 16bdc803, by reading. It ran nothing. "Resolved" means that an earlier commit had settled it.

| Id | Subject | Outcome |
|---|---|---|
| c1 | Servers that can derive a key | Resolved: 27 for the master key, and 14 for a mixing key. |
| c2 | "At no time" fewer than 27 | **The code keeps less than the promise.** A smaller roster's quorum, 19 or more, holds the master key from its reshare on, also if the change is withdrawn ([shrink-1](../bugs/fixed/mixing/shrink-1.md)). The promise stays, and the threat model now has the limit. |
| c3 | Revocation against "no sender learns" | **The code keeps less than the brief:** [revoke-guess-1](../bugs/open/revocation/revoke-guess-1.md). The README, the threat model and the architecture now name the exception, and P7 no longer calls it the owner's choice. |
| c4 | P11 | The audit now meets its goal, with 0.513. The guide and the page on syncs now name what remains. P11 stays, and is still broken by [omit-2](../bugs/open/server/omit-2.md) and [replacement-1](../bugs/open/client/replacement-1.md). |
| c5 | P10 against abandoned keys and a seventh extended period | Both need more than 13 faults, so P10 holds. The threat model now has them. The lab abandons no key, so its checker is right. |
| c6 | Commits and traffic | No collection or repeated upload waits for a commit ([store-2](../bugs/fixed/client/store-2.md)), so that exception is deleted. **A watch's poll still waits** behind 64 uncommitted ones, which P3 does not except. |
| c7 | P5's proofs, and Incomplete | A search also proves a refusal, which P5 now says. Incomplete is `unknown` with exit code 4, and is now among the outcomes. |
| c8 | "Every request" after revocations | The limit of 16 generations is gone ([revocation-history](../bugs/fixed/revocation/revocation-history.md)). The threat model now has the full list and forged follow-ups. |
| c9 | The headline's acceptance | The README and the performance page named the work, and now name the wait of 1 s too. |
| c10 | The device's clock | It can only prevent a deferral, so a slow one can make an urgent sync `stale` and late by 570 s, once. The page on reading and the threat model now say so. "No result depends on it" stays. |
| c11 | Receipts that a sync collects | Those of queued notes only on request. The page on sending now says so. |
| c12 | What a receipt file shows | The warning is now wherever the documents offer the file, except in the README's example, and in the threat model. |
| c13 | Who has a session key | The two profiles, and the source's codename. Both guides now say so. |
| c14 | The flooder's 500 cores | 27 servers take 864 records a second, at 2.2 core-seconds each. The threat model now has 1,900 cores (computed). |
| c15 | Sizes of notes | Every page now gives the measured medians. |
| c16 | Message numbers | Resolved: request 9 and response 8, as in the code. |
| c17 | Notice archives | Resolved: under all parameters but those of version 1. |
| c18 | Parameters of version 5 | Resolved. |
| c19 | The release's name | Resolved: all 21 crates are 0.4.0, with wire protocol 6. |
| c20 | The costs of requests | The table now has `Reshare` and the nine requests of `Mixing`, as counts of operations. The table of peer messages still leaves out most transactions, and says so. |
| c21 | The data directory | Peers cannot supply `evidence/` or the batches for an audit. The pages on storage and operations now say so. |
| c22 | `record_count` | Resolved. |
| c23 | Separate mixes | The pages confine them to networks of 0.3. The glossary now says that servers still read their groups. |
| c24 | P11 in the promise check | Resolved: the rule `sync_shape`, and a line in `NOT_COVERED`. |
| c25 | One slow disk as an expected failure | Resolved. |
| c26 | The lab at full size; its slots | The first is resolved. The lab does model slots of 10 minutes, and its page now says that this is half of the default. |
| c27 | The AUC of "Request or reply" | Resolved: one figure, 0.504. |
| c28 | `--no-wait` for a reply | Resolved. |
| c29 | The path of `costs.rs` | Resolved. |
