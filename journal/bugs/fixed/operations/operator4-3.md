# operator4-3: Six small faults of the operator's tools

Found by a model-run test of the operator's tools. Each new test below was seen to fail without its fix. No format or wire change.

## output: a mistyped output destroyed the operator key

`change approve --operator-key K --output K` replaced the key and exited with 0.

**Cause.** No command looked at what its output replaced. `server init`, `server export-network`, `ceremony assemble`,
`change propose`, `change join`, the receipt files and `register --email-file` had the same mistake.

**Fix.** `check_output_file` accepts only a missing file, an empty one, or one of the same kind. A comparison with the
input paths would miss the keys that a command does not read.

**Cost.** A damaged document must be removed before it is written again. A file of the same kind is still replaced, as
`export-network` onto `network_file` needs. A receipt or an email is recognized by its first bytes.

**Tests.** `output_replaces_no_key_and_no_file_of_another_kind`, `receipt_path_of_another_file_is_refused`, `email_replaces_an_earlier_email_and_no_other_file`.

## founding: a network of 0.2.0 could not restore its network file

**Cause.** At epoch 0 the restore joins the founding again, which applied the limits for new networks.

**Fix.** The server and `server check` skip those limits once the key directory holds the founding's result. No cost.
`ceremony join` keeps them.

**Test.** `founding_that_only_an_earlier_release_accepts_restores_the_network_file`.

## relay: one flipped bit gave the relay another key

**Cause.** The key file has no checksum, and the relay never compared its key with the list of relays.

**Fix.** If its key is not listed, the relay tries each seed that differs in one digit, and uses the one that is listed.
Otherwise it logs a warning and runs, since a new relay must run before it is listed. A checksum would change the format, and cover no existing file.

**Cost.** 960 key derivations at the start of an unlisted relay. The file is not rewritten, so `--init` prints the damaged key.

**Test.** `relay_with_a_changed_digit_in_its_key_file_has_its_listed_key`.

## changes: a damaged `keys/network.toml` stopped `change join` and `export-network`

**Cause.** Only the server ignored the damaged file ([review-6](../server/review-6.md)).

**Fix.** Both go on without it, since the change file and the gateways have the same transitions. An outdated change file lacks some: see [retool-4](retool-4.md). `server check` still fails, and says that a restart rewrites it.

**Cost.** With a stopped server and no gateway, the export has the epoch of `network_file`, and a warning.

**Test.** `damaged_saved_changes_stop_no_export_or_reshare_and_the_check_names_the_remedy`.

## owner: the check passed data files that the server cannot write

**Cause.** `disk` tested only the top directory.

**Fix.** It tests each entry of `mailboxes`, `blocks` and `index`, for the calling user. **Cost.** Two system calls for each file.

**Test.** `check_names_a_data_file_that_its_user_cannot_write`.

## permissions: the check failed on an entry that a reshare had just removed

The commit "Fix five faults around the key directory" fixed it, with the test `entry_that_was_removed_since_its_listing_passes_and_a_dangling_link_fails`.

## The manual

It advised `qcf mailsink` and `qcf register` after the installation of `qcf-operator`, which has neither. It now says so.
