# note-4: five small faults around notes

A model-run test of the command line, the page and the bindings saw the first four. Their tests were seen failing without the fixes, the first through the command line with the same texts.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| After the stated number of characters was cut from its end, a note was still too long: 4 of 24 passages of English, by up to 8 | The end of each record's text comes from a binary search, whose probes depend on the text's length. Compressed sizes do not grow monotonically, so the shorter text was divided elsewhere. | The encoder divides the shortened text again, until it fits. That about doubles the time to measure a note that is too long. | `cutting_the_excess_of_four_records_is_enough_wherever_their_texts_end` |
| A note of four records was dated an hour late on both sides. A receipt that was collected a day later moved the date of any sent note by a day. | The dates were those of the last record's slot, and of the receipt's checkpoint, which is the latest one at the collection | The first record's slot, and the checkpoint of the acceptance | `both_sides_date_a_long_note_by_its_send_also_after_a_late_receipt` |
| A restore showed a note as accepted although the batch of one part was abandoned | The backup is in the last slot, and says nothing of the earlier ones | A restore marks no request as accepted whose slot had opened by the latest abandonment of a key | `restore_does_not_call_a_request_accepted_that_an_abandoned_key_may_have_cut` |
| `qcf send --temporary` lost a typed note that was too long, declined or refused, and `--edit` started from an empty prompt | No draft is kept, and no prompt had an initial text | The command offers both prompts again, with the earlier answers | `unsent_note_of_a_temporary_profile_or_a_draft_is_edited_and_not_typed_again` |
| `QCF_CA_FILE` did not expand `~/` | The library reads it, and only the command line could expand a path | The expansion moved to `qcf-io` | `certificate_of_a_relay_is_accepted_whatever_the_clock_and_only_from_a_named_authority` |

**Rejected.** A restore could find out exactly which batches were abandoned from their manifests, but that download would show what it has found. A temporary profile could write a sealed draft, but it promises no file.

**Wrong guess.** Shuffled words were to show the miscount, and passed without the fix. The test's texts come from a search with the old encoder.

**Limits.** Characters that are cut elsewhere than at the end save other bits: after a cut from the middle, 14 of 24 passages were still too long, by up to 65. The message says "about" for that reason.
A backup does not hold its note's number of records, so a restored note is dated by its last slot.
