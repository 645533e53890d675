# reload-2: at 32 kbit/s, repeated stalls still fail a large proof's upload (open)

**Found by** a model-run test of the fix for [handover-3](bug-handover-3.md), on 8382101.

**How it shows.** With a proof of 200 kB and 4 servers, three stalls of 10 s, 80 s apart, failed 2 of 2 registrations, and five or more failed 8 of 8. The error named healthy servers, or the relay.
With one or two stalls 3 of 3 succeeded, and so did proofs of 100 and 150 kB with five stalls, in one run each.

**Cause**, by reading. Each stall repeats the whole body beside an upload that has resumed, which halves the useful rate. All attempts of a call share 5 minutes of link time, after which its server counts as silent.

**Left to try.** Cancel the copy that has sent fewer bytes when a stalled upload resumes, or let the link time grow with the acknowledged bytes. No fix has been tried.

**Test.** `uploads_that_keep_the_link_busy_for_seven_minutes_register` in `qcf-server` is expected to fail. It shows the limit on link time, without stalls, and passes with four minutes.
