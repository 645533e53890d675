# replica-1: one malformed, unsigned mail ended every server that received it

**Found by.** A model-run test of the servers, on the commit that made a panic end the process.

**How it showed.** An S/MIME body with a BER length of 2^64 - 16 made yasna panic, before any signature check.

**Cause.** yasna adds lengths without a check. Mail is parsed on the client runtime, outside the only place that caught a panic.

**Fix.** `dkim/signed_data.rs` reads the few BER elements itself, through checked slices. Each SMTP session and each registration request
catches a panic, which then ends only it.

**Other options and wrong guesses.** Overflow checks for yasna would turn its [endless loop](../server/replica-2.md) into this panic, and catching
panics alone would leave the loop.

**Cost.** qcf maintains a small BER reader of its own. No time was measured.

**Test.** `qcf-mail/tests/mail/dkim/mutations.rs`, and `qcf-tasks/src/panics.rs`.
