# After a long outage, `qcf register` reported too late a first period

**Symptom.** The promise check's `long_outage` found 16 registrations with a `first_period` of 3 while the servers still kept period 0.

**Cause.** Such a registration does get the keys of the extended periods. But the command derived `first_period` from the claim's time and the schedule, and not from the keys.

**Fix.** It reports the first period of which the credential has a key.

**Test.** `registration_after_a_long_outage_reports_the_extended_period_that_its_keys_open` was seen failing without the fix. Its fetch had the request from before the outage, and the
result named a later period.

The same derivation in the list of devices is [batch-3](../mixing/batch-3.md).
