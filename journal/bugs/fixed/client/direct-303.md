# direct-303: a moved profile repeats a note whose unconfirmed direct send was deleted

**How it showed.** By a model's reading of the fix of [last-205](last-205.md). It was not reproduced.

**Cause.** The rejection of a copy's queue overwrote the cause that made the repeat padding.

**Fix.** [One sender for a text](../../../decisions/one-sender-for-a-text.md): no direct send starts beside an unresolved upload, so that state no longer exists.

**Test.** `direct_send_does_not_start_while_a_sync_has_an_unresolved_upload_of_its_text`.
