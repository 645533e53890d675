# runbook-3: four wrong answers of the operator's tools

**Found by** a model-run test of the manual's procedures.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `export-network` right after `submit` wrote the previous epoch | A server writes a change after a snapshot | It also asks the gateways for later changes | `export_includes_a_change_that_the_server_has_not_written` |
| `server check` passed a data directory of another network | It did not compare the snapshot's network | It does | `check_names_a_data_directory_of_another_network` |
| `qcf status` said only "3 of 3 mixes are active" while the removed mixes of the next slots were down | The summary counts listed mixes | It names each such mix | `status_names_a_stopped_mix_that_is_removed_and_still_has_slots` |
| `submit` removed the only running relay | It probed only new relays | One relay of a changed list must answer | `removal_of_the_only_running_relay_is_not_submitted` |

**Wrong guess.** Waiting for the epoch of the server's own `/status` still exported the previous one, after 10 changes.

**Cost.** `export-network` connects to other servers, and waits for those that are silent.
