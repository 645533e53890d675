# upload-3: an upload's last attempt is not cancelled, so more than two connections may upload (open)

**Found by** a reading of the fix for [handover-3](bug-handover-3.md), and repeated in a model-run test.

**How it shows.** With five stalls during a proof of 200 kB at 32 kbit/s, up to four connections were open at once. Both clients registered, in 527 and 529 s, against about 260 s without a stall.

**Cause.** Only a repeat cancels a stalled upload, and a call's third attempt has none. Younger calls go on to a further connection.

**Left to try.** End that attempt with an error if it stalls while two connections upload. No fix has been tried.

**Test.** `last_attempt_of_an_upload_is_cancelled_if_it_stalls_beside_another` in `qcf-relay` is expected to fail.
