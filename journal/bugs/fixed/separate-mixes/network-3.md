# A suspension between the reservation and the upload refused the send

**Found by** a model-run test that stopped clients at random times.

**Symptom.** 63 of 816 suspended sends were refused on a healthy network: "the slot is closed".

**Cause.** A call sealed one envelope only, and gave up if its upload deadline had passed.

**Fix.** The deadline is checked after the reservation, and again just before the first byte leaves. After a suspension the check leaves a margin of ten round
trips, because an upload that arrives too late is unknown, and one that stays is not. The call then takes a later slot. If the envelope was stored already, its entry is refused
first, in the transaction that proves that no other process has uploaded it. A reservation that fails across a suspension no longer counts towards the limit of five.

**Cost.** In the rare second case, the outbox kept a refused entry beside the new one, until [send-1](../client/send-1.md).

**Tests.** `mixes::later_slots::send_that_is_suspended_at_any_time_before_its_upload_takes_a_later_slot` and
`send_that_sleeps_while_it_stores_its_envelope_seals_another` in qcf-client.
