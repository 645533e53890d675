# runbook-2: a layout that 0.2.0 had accepted made every proposal fail

**Found by** a model-run test of the upgrade from cf182ff. The fix of [admin-6](admin-6.md) had caused it.

**How it showed.** After `--from-period 2027` under 0.2.0, no server could be replaced: "a layout starts in period 2027, and the limit is 120".

**Cause.** The rules for new parameters also applied to what a proposal inherits, and to a stored founding file when a server restores its network file.

**Fix.** A proposal is not checked for the layouts' periods, the domains and the pass limit that it keeps. A founding is checked when it is assembled, inspected or joined, and not when it is loaded.

**Cost.** None.

**Test.** `network_with_the_parameters_of_an_earlier_release_keeps_its_founding_file_and_takes_changes` in `qcf-ceremony`.
