# founding-restore: a founding accepted a key directory with a leftover restore mark

**Found by** a model's review, by reading.

**Cause.** `check_founding` looked for `votes/`, `votes.sequence` and `network.toml`, and not for `restore`. A server with that file does not vote until the others finalize a block, so a new network with more than f such servers would never start.

**Fix.** The founding refuses that file like the others, unless the directory already holds the same founding.

**Test.** `key_directory_that_has_served_one_network_founds_no_other` tries each of the two files alone. It failed for `restore` without the fix.
