# preempt-301: one lying intake could end every revocation by email with a false warning

**Found by** a model's reading, and reproduced in a test of the servers' registration.

**How it showed.** The email proves the claim that the profile has stored, and the owner redeems it for a [delegated key](../../../decisions/revocation-delegation.md). Servers also gave tokens for the stored claim itself, to anyone with the email.
By reading, an intake could so have its own revocation agreed first. The owner would be told that someone else reads her mail, at each attempt, and a copy of her profile could get the new keys.

**Cause.** The delegation was optional.

**Fix.** A revoking claim that no block has taken earns tokens only with a delegation. One that 0dcaf61f has already had agreed can still finish.

**Test.** `intake_that_has_a_revoking_email_earns_no_token_with_it` was seen failing without the fix.
