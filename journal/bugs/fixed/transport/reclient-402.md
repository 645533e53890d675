# reclient-402: at its certificate's expiry, a relay loaded the renewal that it had refused

**Found by** a model-run attempt to break [https-104](https-104.md), on real processes. No release had it.

**How it showed.** The expiry alert ended in the second in which every client began to fail.

**Cause.** A renewal was checked only while the chain in use verified.

**Fix.** It is checked once any chain has verified in this process.

**Test.** `renewal_that_clients_would_refuse_does_not_replace_an_expired_certificate` was seen failing without the fix.
