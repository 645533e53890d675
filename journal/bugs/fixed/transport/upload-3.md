# upload-3: an upload's last attempt was not cancelled, so more than two connections uploaded

**Found by** a reading of the fix for [handover-3](handover-3.md), and repeated in a model-run test.

**How it showed.** With five stalls during a proof of 200 kB at 32 kbit/s, up to four connections were open at once. Both clients registered, in 527 and 529 s, against about 260 s without a stall.

**Cause.** Only a repeat cancelled a stalled upload, and a call's third attempt has none. Younger calls went on to a further connection.

**Fix.** An attempt without a repeat fails once it is stalled while two connections upload, and the registration repeats the call. With two direct relays it continues, since no third connection can start.

**Option not chosen.** Failing at every stall would discard an upload that may resume, although the link has capacity for it.

**Cost.** The bytes that the cancelled attempt had sent. The test on real processes was not repeated.

**Test.** `last_attempt_of_an_upload_is_cancelled_if_it_stalls_beside_another` in `qcf-relay` was seen failing without the fix.
