# charset-3: a footer with "Ticket" before a phone number needed attestations

**Found by** a model-run test of the fix for [mime-1](mime-1.md), which had caused it.

**How it showed.** A Gmail proof with `Ticket: +49 30 1234567` was refused on 13 servers with four intakes.

**Cause.** UTF-7 reads `+49` as a replacement character, which the search took for white space.

**Fix.** It counts as a visible character, as it does for the verifier under that charset.

**Cost.** None. `Ticket予約は03` still needs attestations, since a single-byte charset may read those letters as spaces.

**Test.** A case of `usual_proofs_need_no_attestation` in `qcf-mail`.
