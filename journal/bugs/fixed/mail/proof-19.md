# proof-19: the mail sink refused mail for a Maildir that had only `new`

**Found by.** A model-run test of another lead.

**How it showed.** `qcf register --maildir` says that it cannot open `new`. After `mkdir -p` of that path, no code arrived on a local cluster.

**Cause.** The sink took `new` as a sign that `tmp` exists.

**Fix.** It looks for both.

**Cost.** One more `stat` for each mail.

**Test.** `maildir_that_has_only_its_new_directory_is_completed`.
