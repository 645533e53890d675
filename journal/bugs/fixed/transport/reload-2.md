# reload-2: at 32 kbit/s, repeated stalls failed a large proof's upload

**Found by** a model-run test of the fix for [handover-3](handover-3.md), on 8382101.

**How it showed.** With a proof of 200 kB and 4 servers, three stalls of 10 s, 80 s apart, failed 2 of 2 registrations, and five or more failed 8 of 8. The error named healthy servers, or the relay.

**Cause.** Each stall repeats the whole body beside an upload that has resumed, which halves the useful rate, and each upload waits for the earlier ones.
All attempts of a call shared 5 minutes of link time, after which its server counted as silent.

**Fix.** The upload of an email has 15 minutes of link time. On real processes, 4 of 4 clients with three stalls then registered, in 397 to 502 s, at a host load of 150 to 200.
With five stalls, two were still running at the script's limit of 520 s, and in a run with a longer limit two registered in 527 and 529 s.

**Other option.** Cancelling the copy that has sent less would save bytes. It was not tried: it changes the failover of every call, and a slower link would still meet the limit.

**Cost.** Faulty servers or a relay that keep the link busy can delay the error for silent servers by 15 minutes instead of 5. On an idle link it still comes after 12 s.
A silent server still gives up its turn after 5 minutes at most. Bodies are still uploaded twice after a stall.

**Tests.** In `qcf-server`: `uploads_that_keep_the_link_busy_for_seven_minutes_register`, which was seen to fail without the fix, and `unanswered_uploads_on_a_busy_link_fail_within_twenty_minutes` for the bound.
