# browser-8: the codename page said "Backing up" while no backup was being sent

**Found by.** A model-run test of the page in Chromium, on cceb0ea.

**How it showed.** A proxy outage refused a request's backup. Until the request's receipt, the page said "Backing up" and hid "Back up again".

**Cause.** The page counted a send as running until its call returned. A send whose backup is refused reports no step after `Uploading`,
so the page could not tell the backup's upload from the wait for the receipt.

**Fix.** `SendOptions::with_upload_end` reports the end of both uploads, and the page stops counting the send there.

**Cost.** One more option in the Rust API. A send with an accepted backup now shows "Awaiting receipts", as one from a command does.

**Test.** `codename_offers_a_refused_backup_again_while_its_request_awaits_the_receipt`.
