# cluster-3: A failed read of the vote journal ended the server without its cause

Found by a model-run test that lowered a running server's limit of open files.

**How it showed.** The last line named the file, and not "Too many open files".

**Cause.** The system's error was only the `source` of `JournalError::Io`, and the consensus library's error type, which wraps it, prints no source.

**Fix.** The message includes it, as those of `qcf-store` do. There is no cost.

**Test.** `failed_read_is_reported_with_the_error_of_the_system` in `qcf-consensus`.
