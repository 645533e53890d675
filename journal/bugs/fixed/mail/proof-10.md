# proof-10: a 5xx reply of over 4 kB was retried

**Found by.** A model-run test of registration and mail on cf182ff, as a lead.

**How it showed.** A relay's long refusal counted as a failed connection, so the server offered the mail again for an hour.

**Cause.** smtp-proto stops parsing a reply at 4 kB, and its error has no reply code.

**Fix.** If a reply cannot be parsed, its first three digits decide.

**Cost.** None.

**Test.** `refusal_with_a_long_text_is_permanent`.
