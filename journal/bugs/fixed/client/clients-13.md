# clients-13: the sender of a long note does not ask for a lost acceptance

**How it showed.** A model-run test of 0dcaf61f lost the answer to a note of four records. The entry stayed Unconfirmed for over an hour,
and its receipt could not be exported.

**Cause.** No call repeated the upload between the end of the first slot and the receipt's due time. The servers delete the acceptance soon
after that.

**Fix.** The upload is repeated until the last slot ends. After the first slot, that only asks for the acceptance.

**Cost.** If no block took the note, each collection in that time makes a request that fails, and warns of it.

**Test.** `lost_acceptance_of_a_long_note_is_collected_after_its_first_slot`.
