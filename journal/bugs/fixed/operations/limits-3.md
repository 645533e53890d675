# limits-3: `export-batch` makes the running server hold 11 kB for each row

**How it showed.** In a model-run test, a batch of 82,000 rows took a server from 131 to 1,066 MB.

**Cause.** The export built JSON values for all envelopes, plaintexts and records, and then two copies of their text.

**Fix.** It writes each list item by item, and a hop in chunks. In one run with 20,000 rows, the server grew by 1.4 kB for each.

**Test.** `each_item_of_a_list_is_written_before_the_next_is_created`. No test in CI measures the memory.
