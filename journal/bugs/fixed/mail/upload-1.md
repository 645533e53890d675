# upload-1: a registration waited 15 minutes for codes after another call had finished it

**Found by** a reading of the fix for [browser-7](browser-7.md), and repeated by a model-run test.

**How it showed.** One `qcf register` watched an empty Maildir, while a second finished the same registration. The first still waited 60 s later.

**Cause.** Calls share their codes once a second, and the call that finishes deletes them. A finished attempt did not end the other call, which may have the codes too.

**Fix.** 10 s after that, the call stops waiting for further codes. Without enough it ends with `Replaced`, as it did at its timeout. On real processes it ended after 10.1 s.

**Cost.** A call whose own source needs over 10 s more now reports `Replaced`, although it would have succeeded. The profile is registered either way.

**Test.** `call_without_codes_ends_after_another_has_finished_its_registration` in `qcf-server`, which was seen to fail without the fix.
