# signer-6: the share of an abandoned reshare stayed if its `terms` file was damaged

**Found by** a model-run review of the key directory.

**How it showed.** After more damage than one flipped bit in `rosters/VERSION-ID/terms`, neither the proposal's expiry nor another change of the parameters erased `roster.key`.

**Cause.** Only that file held the reshare's epoch and expiry.

**Fix.** The terms are stored twice, in `terms` and `terms-copy`. Either one decides. A start rewrites a damaged or missing copy from the other, which also upgrades a reshare of an earlier release.

**Not chosen.** Erasing at once: the other members may still hand over to that roster, so that could destroy a share that becomes current. Erasing after the longest lifetime of a proposal, counted from the file's modification time: a wrong clock would then destroy such a share.

**Cost.** One more file of 85 bytes. If both copies are destroyed between two starts, the share stays until the next handover, and `qcf server check` names the files.

**Tests.** `abandoned_reshare_with_damaged_terms_is_erased`, which was an expected failure, and `start_restores_either_copy_of_the_terms_from_the_other`.
