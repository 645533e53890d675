# Four small broken promises of the command line

**Found by** a model-run test of the client's commands.

| Symptom | Cause | Fix |
|---|---|---|
| A saved send exited with 1 if standard output was full, so a script sent it again | Every failure of the output replaced exit code 0 | A send keeps its code. Only the JSON of `--temporary` still fails, since it holds the codename |
| `receipt verify --json` of an invalid receipt lacked `id` and `time_ms` | The object was written out separately | Both are null |
| A note to an address that does not parse was lost | The address was parsed before the note was read | A note in `--note` or on a pipe is kept as a draft. On a terminal the error still comes before any typing |
| A profile in a directory with other files kept mode 0755 in silence | qcf restricts only an empty directory, because the user may have named her home | Every command that opens the profile warns, and names the remedy. The file has mode 0600 either way |

Reading the same code found two more. `send --draft ID --edit` lost the new text if the draft had been sent meanwhile; it is now kept as a new draft. `--draft` with a refused entry's id
replaced a later edit of its note; it now exits with 2 and names the draft.

**Cost.** A mistyped address with a note now creates the profile, to hold the draft.

**Tests.** `failing_output_loses_no_codename_and_makes_no_saved_send_a_failure`, `draft_is_kept_for_an_invalid_address_and_signed_only_with_the_named_option`,
`edit_of_a_draft_that_was_sent_is_kept_as_a_new_draft` in `sending`. [mode-1](../../open/client/mode-1.md) has replaced the warning and its test.
