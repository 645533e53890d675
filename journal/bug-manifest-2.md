# manifest-2: two sends with one fingerprint get no receipt (open)

**How it shows.** In the first run with batches of the default size, 2 of 120,000 accepted sends ended with `two records have the fingerprint`, which the checker counts against P5. A real client reports such a send as
accepted without a receipt, until its user allows a search.

**Cause.** A manifest's entry has 4 bytes of a record's id. The desks' mailbox gets about 27,000 records of a full batch, so by computation about one batch in twelve has such a pair.

**Option, not built.** Six bytes would make that one batch in 800,000, for a manifest that is a quarter larger. The format is not released yet.

**Test.** None fails: the client's handling of the ambiguity is intended, and only the format makes it this frequent.
