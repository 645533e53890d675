# accept-1: three texts still described a separate mix

**Found by** a model that typed an accepted note again on a terminal, and by its review of the other texts.

| Case | It said | It says |
|---|---|---|
| A repeat of a note that awaits its manifest | "It may have arrived", and that a search of the mailbox proves its outcome within an hour. The page named a button that the entry does not have. | That it would be delivered twice, or for an unconfirmed one when its outcome is due |
| `qcf send --draft` of such an entry, and a late one in the page | To search the mailbox | Nothing about a search |
| An unconfirmed request with a codename | That the network has not confirmed its backup, and to back it up again | That the request is unconfirmed |

**Cause.** Only the status texts had been rewritten for servers that mix. A search skips an entry that awaits a manifest, and a backup leaves in the submission of its request.

**Tests.** `repeat_of_a_note_that_awaits_its_manifest_is_offered_no_search` and `unconfirmed_request_is_not_described_as_lacking_only_its_backup` were seen failing. `send_that_awaits_its_slot_is_called_neither_unknown_nor_misaddressed` expected the search, and now expects the new advice. The late entry in the page has no test.
