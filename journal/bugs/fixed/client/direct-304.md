# direct-304: a refusal says that it is safe to send again although its text is queued

**How it showed.** By a model's reading, and then in the simulation.

**Cause.** Only `qcf send` looked at the queue ([last-208](last-208.md)).

**Fix.** [One sender for a text](../../../decisions/one-sender-for-a-text.md) makes the sentence true, unless the user queues the text after the acceptance or the
refusal. For that, `SendReport::has_queued_copy` and `describe_entry` serve every interface.

**Test.** `refusal_does_not_advise_sending_a_text_again_that_is_queued`.
