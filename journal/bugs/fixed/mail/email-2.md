# email-2: a padded copy replaced a proof at every intake

**Found by** a model-run test of the fixes to registration.

**How it showed.** One intake mailed the proof again with 224 kB of blank lines, which its signature ignores. The phone then had to move that copy over a slow link.

**Cause.** The latest message for a claim replaced the stored one.

**Fix.** An intake keeps the one with the later signed date, and of one date the smaller. Removing the padding would not do, since headers can be padded too.

**Cost.** None. A copy that arrives first can be collected until the original arrives.

**Test.** `padded_copy_neither_replaces_a_proof_nor_outlasts_it` in `qcf-server`.
