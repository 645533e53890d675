# tombstone-4: `server check` during a handover reported a damaged key file

**Found by.** A model-run test that ran the check beside repeated reshares, on 679d595. The fix of deploy-5 had covered another read only.

**How it showed.** The check of an active server exited with 1, and named a file of the roster that had just been retired.

**Cause.** The server overwrites a key file with zeros and syncs it before it removes it. The check read the zeros.

**Fix.** A failed check of the keys is repeated for 3 s, and only a lasting failure is reported. That covers every read, and the erasure of a seed too.

**Other options.** Skipping retired rosters needs the current version, which the check may have read before the handover. Skipping files of zeros would hide real damage.

**Cost.** A real failure of the keys is reported 3 s later. An erasure whose sync takes longer than that is still reported as damage.

**Test.** `check_reports_no_damage_of_a_file_that_is_being_erased`.
