# restore-keys-1: a restore beside a running fetch lost a reply

**Found by** a model's reading, and then reproduced in the client's simulation.

**How it showed.** A fetch was decrypting a queued page of a shared reply mailbox. A second restore added a request to that mailbox and read it again from its start. The first fetch then removed the page, which it had tried without the new key. No later fetch listed the reply, and each said that it was complete.

**Cause.** A trial was checked against the current keys only if its page came from a download. A queued page was taken to be older than its keys, which a restore or a registration makes false.

**Fix.** Every trial counts only under the keys with which it ran. Otherwise its page stays queued, and is tried again.

**Cost.** A change of a mailbox's keys repeats the trials that are under way, which is one batch.

**Test.** `restore_beside_a_decryption_with_earlier_keys_loses_no_reply` was seen failing without the fix.
