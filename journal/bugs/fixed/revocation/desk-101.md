# desk-101: a revoked device sent a named request, and was told "Saved"

**Found by** three model-run tests on real processes (also as history-103 and https-105).

**Cause.** The check of a draft read the profile's list. The send then downloaded the current list with its terms, and used it only for the recipient.

**Fix.** `RecordBuilder::create_named_request`, through which every named request passes, checks its sender against the list of the terms.

**Cost.** Such a send ends after its terms and its work, as a cancelled one does. It stores no list, so the profile learns of its revocation at the next fetch.

**Test.** `a_revoked_device_that_has_not_fetched_uploads_no_named_request` in the server's simulation. Two tests had used the bug to create a revoked device's request, and now send it before the revocation.
