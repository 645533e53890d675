# user-2: a note was sent twice without a question

**Found by** a model-run test of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| The entry mix was dead, and the page sent the same note again without offering a search | Only final entries counted as copies, and this one stays open for 7 days | Every entry without an outcome counts. `qcf send --draft` of a pending entry names the search |
| An `unknown` note was sent again and saved. A search then refused the first entry, which said "safe to send again" | The second send has a draft of its own, and only entries of one draft were linked | A refused entry looks for a later one with its recipient and note |

**Set aside, on paper.** Asking only for an overdue entry needs the agreed time, which a profile that has never fetched lacks.

**Cost.** The page also asks if the same note is sent again during the minutes before its receipt.

**Test.** `copy_of_a_note_is_found_while_it_has_no_receipt_and_after_its_refusal` in `qcf-client`.
