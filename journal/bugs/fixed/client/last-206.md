# last-206: `qcf send` with a warning takes a queued note out of the queue

**How it showed.** By a model's reading. Before it asks about a warning, the command stores its text under the id of any draft that has it. If that
draft was queued, the send took it out of the queue, and a refusal left it there as an ordinary draft.

**Fix.** Before a send, the command takes only the id of a draft that is not queued. The send then follows [last-201](last-201.md).

**Cost.** Declining the warning leaves an ordinary draft beside the queued one.

**Test.** `refused_send_that_was_stored_before_its_warning_leaves_its_text_queued`.

**Since then.** [One sender for a text](../../../decisions/one-sender-for-a-text.md) has replaced this fix. `tests/queue/direct_copies.rs` tests that rule.
