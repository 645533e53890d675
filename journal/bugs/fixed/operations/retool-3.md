# retool-3: a refused `--output` hid that `server init` had created an operator key

**Found by** a model-run test of the fix for [operator4-3](operator4-3.md), of which it was a regression. The refused run created the key without a word, and the next run found it and gave no warning.

**Cause.** The output was checked only after the creation of the keys.

**Fix.** It is checked before it too.

**Cost.** None. A run that fails later, as on a `--name` that is invalid or an output that cannot be written, still creates the key without the warning (by reading).

**Test.** A step of `repeated_init_reports_a_new_operator_key`, seen to fail without the fix.
