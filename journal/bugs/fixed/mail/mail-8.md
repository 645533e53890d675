# mail-8: one refusal deleted the collected email

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** A DNS failure at the servers deleted the email from the profile. Once the intakes had forgotten it, the next run waited
for it in vain.

**Cause.** The first refusal of any server removed it.

**Fix.** It is removed when more than f servers have refused it for another reason than their DNS.

**Cost.** The profile keeps up to one email for each server.

**Test.** `stored_email_outlasts_a_dns_failure_and_a_lying_server`.
