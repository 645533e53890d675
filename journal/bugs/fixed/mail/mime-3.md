# mime-3: At 32 kbit/s, a proof that needs attestations uploaded for minutes and failed

**Found by** a model-run test of a 40 kB proof with an unsigned `To`, on four servers, behind a SOCKS5 proxy of 32 kbit/s each way.

**How it showed.** The client uploaded 1.5 MB in 400 s, and ended with "no relay is available". Polling the intakes in turn ([email-6](../transport/email-6.md)) made it happen with a dead intake too.

**Cause.** From the proxy's log of bytes by connection, and from the code:

1. The client uploaded the email with its first attestation, which every server must refuse, while it downloaded further copies. Each copy replaced the upload.
2. The upload's ping waited 10 s behind such a download, and one slice left each second meanwhile. The next ping acknowledged those almost at once, so the pacer
   overestimated the bandwidth and sent a burst. Connections had up to 24 s of data queued in the proxy.
3. The relay then seemed silent, so the calls were repeated on a second connection. Two connections send at least 5,120 bytes/s into a link of 4,000, which led to further ones.

**Fix.** An email that comes with an attestation is queued only once there are f + 1. Like any first email, it then pauses the polls until a server refuses it.
The pacer times a round from its first slice, up to the time that its bytes take at 32 kbit/s.

| Real processes, eight clients | 7a5043f | After |
|---|---|---|
| No fault | 7 unfinished at 240 s | All in 98 to 100 s, with 300 kB |
| One intake killed | 3 unfinished at 240 s | All in 117 to 118 s, with 375 kB |

The two changes were not run separately on real processes.

**Wrong guesses.** That queued uploads timed out. And a first version of the pacer had no upper limit on a round's time, so it underused links with a long round trip: at 32 kbit/s and 1 s, a signed `To` took 126 s instead of 100 s.

**Cost.** With the limit, that case takes 97 to 99 s against 95 s. At 1 Mbit/s and a round trip of 6 s, it took 76 s against 70 s, in one run each.
A false attestation among the first f + 1 costs an upload and its refusal before the polls continue.

**Not changed.** Step 3. See [pacer-1](../transport/pacer-1.md).

**Tests.** Each fails without its fix: `acknowledgement_behind_a_download_causes_no_burst_of_slices` in `qcf-channel`, and `proof_is_uploaded_only_with_enough_attestations` and
`proof_at_one_intake_reports_the_missing_attestation_without_an_upload` in `qcf-server`'s registration tests.
