# inbox-3: the page said that deleting a notice ends its warning

**Found by** a model-run test of the fixes to the page and the inbox.

**How it showed.** The warning stayed, as it should since [page-7](page-7.md).

**Cause.** The text and the manual predated that fix.

**Fix.** Both say that the warning stays until the device is trusted.

**Cost.** None.

**Test.** `ui::repeated_and_outdated_forms_and_a_changed_profile_get_true_labels`.
