# parts-1: another holder of the recipient's key can take the first parts of a long note (open)

**Found by** a model's review of [notes of several records](../../../decisions/notes-of-several-records.md), and reproduced in the client's simulation.

**How it shows.** He computes the links of the parts that have arrived, and sends a last part that names them before the real one arrives. Their text appears in his note, and the real note says that they are missing. No text is lost, and a signed note cannot be changed.

**Cause.** A part's text moves into the first note that names it, so that a deletion of that note leaves no copy.

**Not tried yet.** A used part could remember its note and its range of the text, and a second note could copy it from there. Anyone could then fill four records of a reporter's disk for the work of one.

**Test.** `note_is_whole_although_another_holder_of_the_key_claims_its_first_part` is expected to fail.
