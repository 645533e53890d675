# operator-106: the verifier prints a compressed note as garbage

**Found by** a model-run test, with a note of 370 characters.

**Cause.** It decoded every note field as UTF-8.

**Fix.** `verifier/note.py` decodes the field as the protocol specifies. The report adds `part_index` and `part_count`, since a receipt holds only the last part of a long note.

**Cost.** The verifier needs the package `brotli`.

**Test.** `test_notes`, on `vectors/notes.json`.
