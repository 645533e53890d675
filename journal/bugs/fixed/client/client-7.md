# client-7: on a small disk, a repeated restore never reached the reply

**Found by** a model-run test of the client, on a disk with 60 MB free.

**How it showed.** Six runs of `qcf restore` were stale, each at the same position, and each said to run it again.

**Cause.** `reopen_request` set the cursors of an open mailbox back to 0.

**Fix.** A mailbox that the profile reads already keeps its cursors, for requests and decoys alike. The search has its own fix: [client-12](client-12.md).

**Cost.** A reply that the user has deleted does not return with another restore on that profile, unless she deletes its request too.

**Test.** `tests::restore::repeated_restore_continues_the_reply_mailboxes_on_a_small_disk` in `qcf-client`.
