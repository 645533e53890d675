# pacer-2: at 32 kbit/s, a continued registration downloaded its stored email again, and failed

**Found by** a model-run test with four healthy servers and a proof of 200 kB, which killed the client during its first upload.

**How it showed.** The second call downloaded four more copies, and ended with "no quorum" in 4 of 7 runs.

**Cause.** Only an email that the running call had collected paused the polls ([email-6](../transport/email-6.md)). The uploads' responses waited behind 210 s of downloads.

**Fix.** With a stored email, a poll asks only for a message that is smaller by 4 KiB or more (`CollectSmallEmail`). A larger one would not be uploaded before the stored one is refused anyway.

| Option | Why not |
|---|---|
| A stored email pauses the polls | A false one that is too large to upload in an app's 30 s would block every later call |
| The poll names the stored email's digest | A mail service may sign each recipient's copy separately |

On real processes, 6 of 6 clients then registered in 273 to 291 s, with 332 kB or less down in both calls together.

**Cost.** One new step on the wire.

**Tests.** In `qcf-server`'s `registration/polls.rs`: `continued_registration_does_not_download_its_stored_email_again`, which fails without the fix, and
`stored_email_whose_upload_never_ends_gives_way_to_a_smaller_one`, against the first option.
