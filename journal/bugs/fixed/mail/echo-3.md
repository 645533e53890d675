# echo-3: a proof with another envelope sender was refused with a false cause

**Found by** a model-run test of the fix of [email-1](email-1.md), which had caused it.

**How it showed.** A host of the SPF record delivered the proof with a bounce tag in the envelope sender. The refusal said that it did not come from such a host.

**Cause.** Two conditions share one refusal, whose text named only the first.

**Fix.** The text names both.

**Cost.** None.

**Test.** `refusal_of_a_delivery_names_the_envelope_sender` in `qcf-mail`.
