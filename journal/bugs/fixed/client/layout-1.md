# layout-1: an idle process took a rewritten profile for damaged

**Found by** a model's review of [privacy-15](privacy-15.md), and reproduced with two connections.

**Cause.** SQLite reads the root pages of the tables again only when `schema_version` differs from the value that it last saw, and privacy-15 reuses the values 1000 and 1001. That is safe while all
files with those values have the same root pages. But release 0.3 creates the index before the manifest, and the first rewrite exchanges their pages:

1. A fetch adds a block to an encrypted profile of 0.3, which sets 1000. The rewrite waits for the page queue, or fails on a full disk.
2. Another process, such as the page, reads the profile.
3. The file is rewritten, and a later block sets 1000 again before that process reads next.

Its next write failed with `database disk image is malformed`, which qcf reports as a damaged profile.

**Fix.** Only a file that has been rewritten gets the value 1000. A file with a lower one is due anyway, and is rewritten twice, once in its life.

**Test.** `idle_connection_follows_the_first_rewrite_of_a_file_of_an_earlier_release` in `qcf-profile` was seen failing.
