# clients-201: deleting a named request verified its revoked device's follow-ups

**Found by** a model-run test on real processes. No release had it.

**Cause.** A thread's sender was looked up among the requests that the inbox still held.

**Fix.** Deleting a named request leaves a row for its thread, for as long as the inbox has another request of it. If the sender was revoked, the follow-ups stay unverified. Otherwise they are verified until the network's next revocation.

**Rejected.** Keeping the address or its hash would be exact, but the user may have deleted the request to erase that name.

**Cost.** A stranger's revocation gives such follow-ups the warning too.

**Test.** `the_deletion_of_a_named_request_verifies_no_follow_up_of_its_revoked_device` in the server's simulation.
