# remail-3: f refusing servers delay a registration whose copies are signed separately (partly fixed)

**Found by** a model-run test of upload-2's fix: 13 servers, of which the first 4 refuse, and 9 intakes with separately signed copies of one proof.

**How it showed.** A proof of 6 kB at 32 kbit/s registered in 712 s, against 151 s without refusals. 95351c0 behaves alike.

**Cause.** Each copy has its own refusals. A refusal ranks that copy last, which cancels every upload of it. The servers then queued for the two trial permits in index order,
so the first f refused every copy before an honest server saw one.

**Fix.** A server that has refused an email queues one round trip later, and so behind the others. The queue stays first-in, first-out: with strict priority, the retries of silent servers could starve it.

| Real processes, one or two runs each | Before: first token, registered | After |
|---|---|---|
| 6 kB, 32 kbit/s | 591 s, 712 s | 105 s, 222 s |
| 100 kB, 64 kbit/s | 876 s, 1,012 s | 202 s, 333 s |
| 100 kB, 32 kbit/s | No token at 1,080 s | 374 s, 625 s |
| 200 kB, 32 kbit/s | No token at 1,080 s | 670 s, 3 of 9 tokens when the test ended at 800 s |
| 100 kB, 64 kbit/s, identical copies | 153 s, 270 s | 155 s, 273 s |
| 100 kB, 64 kbit/s, no refusals | 54 s, 175 s | 55 s, 177 s |

The cases of [pacer-2](../mail/pacer-2.md), [pacer-3](../mail/pacer-3.md) and [handover-3](handover-3.md) still pass, and that of [upload-2](../mail/upload-2.md) takes as long as before.

**Cost.** An honest server that has refused a false email gets the true one later: by one or two round trips, and the uploads that queue meanwhile.

**Second fix.** One server that refused every copy still cancelled another's upload nine times. A server's choice now ignores a refusal by one that had already refused more emails than it has,
so that is once. And each server's first refusal moves the registration's deadline, as a token does, so 13 false refusals of a large proof no longer time it out. The table above was not measured again.

| Option | Why not |
|---|---|
| Count only each server's first refusal | Once every server has refused one false email, each further one costs 14 uploads. With the chosen rule it costs one. |
| No download after a refusal | The email may be false, and would then cost 14 uploads before the next is collected |
| [Keep the email off the phone](../../../decisions/proof-email-path.md) | It weakens two promises |

**What remains.** A false refusal still costs its own upload and one download. The client cannot tell it from the true refusal of a false email, since only the servers can look up the DKIM key.
With identical copies that reach the intakes before the first poll, each refusal cost about three downloads.

**Tests.** Each was seen failing without its fix: `servers_that_refuse_every_copy_get_one_upload_each_before_the_first_token` and `false_refusals_of_slow_uploads_cost_only_time` in `qcf-server`,
and `server_that_refuses_every_copy_cancels_another_servers_upload_once_at_most` in `qcf-client`.
A first version of the deadline's test mostly passed without the fix, because its mock link carried any number of uploads at once.
