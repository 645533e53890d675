# limits-4: `mailbox_bits` 15 is impossible with the default slot and cover

**How it showed.** In a model-run test, the founding for 30 million users was refused with a cover of 262,152 rows.

**Cause.** The limit was 8 rows for each of 2^15 mailboxes, and omitted the desk mailbox.

**Fix.** The limit includes it. A slot whose terms and layout together exceed the limit keeps its 2^18 rows.

**Cost.** The largest batch has room for 8 fewer envelopes.

**Test.** `largest_layout_has_the_default_cover_for_each_mailbox`.

**Limit.** The new bound is not gated on the header's version. By a model's reading, a stored block of 0dcaf61f would execute differently if it opened a batch with 15 mailbox bits under terms that were set for fewer. That takes an upgrade within the few slots after such a layout has begun.
