# operator-103: `qcf server check` ignores the shares of the mixing keys

**How it showed.** In a model-run test, it passed with `mixing/N` zeroed.

**Cause.** The lists of files to check and to erase predated `mixing/`.

**Fix.** Both include it, so a start also corrects a flipped bit there.

**Test.** `shares_of_a_mixing_key_are_checked_and_repaired`.
