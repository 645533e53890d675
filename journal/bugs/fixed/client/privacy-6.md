# privacy-6: anyone who had once got a named request could raise the alarm of another device

**Found by** a model-run test of privacy.

**How it showed.** The certificate from a named request, sent back as a notice, gave a warning that `--trust` could not end. Each copy added one.

**Cause.** Early releases wrote a notice as a bare certificate, which was still accepted in any period. Repeats were found by a row that expiry erased, and not at all for the profile's own registrations.

**Fix.** A bare certificate counts only on a network that was founded without mixes, within 25 hours of its claim; the true notice then precedes it. Any notice is ignored if its registration has had one, or if its keys had ended before it was posted.
Comparing the claim with the first slot's start was set aside, because a claim's time is rounded down to a minute.

A lead of the same test was that a holder of the recipient's key can post a named request again under a later date. Its signature now covers the expiry. Signatures of release 0.2 still verify, so only such a request can be posted again, within its period.

**Cost.** A named request of this release does not verify in earlier ones, which the wire protocol keeps off the network anyway.

**Tests.** `tests::devices::copy_of_a_certificate_or_of_a_notice_is_not_listed` in `qcf-client`, and `named_request_cannot_be_posted_again_under_another_expiry` in `qcf-protocol`.
