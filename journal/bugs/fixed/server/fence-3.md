# fence-3: A damaged page with one valid slot lost its view again at every start

Found by a model-run test of the fix of [core-2](core-2.md).

**How it showed.** After 16 bytes of a page's last entry, or a checksum, were overwritten, deleting `votes/v1-epoch-0-lost` never ended the outage.

**Cause.** The repair left such a page to the engine, which truncates only one without a valid slot. Each start found the damage again.

**Fix.** Once the lost view is durable, the repair cuts the file after the page's valid prefix, and zeroes the invalid slot. The votes in that prefix are kept. There is no cost.

**Test.** `damage_beside_a_valid_slot_loses_its_view_only_until_the_operator_deletes_it` in `qcf-consensus`.
