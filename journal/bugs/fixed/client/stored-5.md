# stored-5: a restore kept the secrets of a closed request

**Found by** a model's reading, and repeated by the test below.

**How it showed.** After the end of polling, a restore on the profile that had sent the request stored its secrets and the start of its note again, in the restore's progress.

**Cause.** Closing a request erases that row, but a request with an outbox entry is not reopened, and so never closes again. A profile without a mailbox does not learn that the servers have deleted the period either.

**Fix.** A restore that reaches the end erases its progress if that holds such a request. An unfinished one still needs it.

**Cost.** A further restore on that profile reads from the start, as it does after any closing. The next fetch already showed the closed request, by one mailbox fewer.

**Test.** `restore_keeps_no_secrets_of_a_closed_request`, which failed without the fix.
