# history-302: a direct send of an abandoned batch ends as accepted once its period is deleted

**How it showed.** A model-run test on real processes collected the receipt after the deletion, and was told "Do not send it again".

**Cause.** A deleted manifest left an accepted entry accepted, whatever its key. [abandon-1](abandon-1.md) had covered only the notes of syncs.

**Fix.** If the manifest is deleted and the key of the acceptance is abandoned, the entry is Unknown.

**Cost.** So is a note that was delivered before the abandonment, if its receipt is first asked for after the deletion. No request changes.

**Test.** `direct_send_under_an_abandoned_key_is_not_called_accepted_after_its_period_is_deleted`.
