# ambiguous-1: a search called a delivered record refused if its batch was late

**Found by** a model's reading. The search of a mailbox stopped at the first record with a much later expiry. That is right for a record with work of its own, which no block takes after its expiry. A mixed record is appended whenever
its batch finishes, so after an outage it can follow a later notice.

**Fix.** The search for a mixed record ends only with the log.

**Cost.** A search for a record that is really absent reads the rest of its period's mailbox, as one fetch does. It continues from its cursor after an interruption.

**Test.** `search_finds_a_record_whose_batch_was_appended_behind_later_records`.
