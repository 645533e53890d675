# https-107: the expiry metric ignored intermediate certificates

**Found by** a model-run test. It showed 90 days for a chain that clients already refused.

**Cause.** Only the first certificate was read.

**Fix.** The metric has the first expiry after which the chain fails the clients' verification. The plain minimum would alert for an expired cross-signature that no client needs, so it applies only to a chain that the relay cannot verify.

**Cost.** None. **Test.** `lifetime_is_that_of_the_certificates_that_clients_need`.
