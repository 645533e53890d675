# An unknown outcome was permanent

**Found by** a model-run comparison of the documents with the brief.

**Symptom.** After an interrupted upload, a long outage, a mix's fault or 7 days, a send stayed `unknown` for good. Its sender could only
guess, or send a duplicate. Before mixes, every send ended as saved or refused.

**Cause.** The search of the log was kept only for entries of a release without mixes, because it shows the recipient's mailbox.

**Fix.** On request, the search covers every entry that is neither saved nor refused, in the library, the command line, the page and the bindings.

| Decision | Why |
|---|---|
| It also runs before the expiry | A record that has arrived has a receipt at once. Absence counts only under a checkpoint that was past the expiry *before* the read began |
| It covers entries that still wait for a mix | A dead entry would otherwise hold them for 7 days |
| It first collects receipts, and gets a checkpoint that names no mailbox | No mailbox is shown for a receipt that can be collected or is not due, or for a deleted period |
| The page's button and `--search ID` search one entry | The old button, on one entry's page, showed the mailboxes of all |
| `send --draft` of such an entry needs a confirmation or `--yes` | An offer that is printed while the note leaves is none. Typing the same note again asks too, on the page and on a terminal |

Searching without being asked was not an option: an exit that drops one mailbox's records would see who reads it.

**Cost.** A script that resends an unknown entry needs `--yes`. `qcf send --temporary` keeps no entry, so it has nothing to search for later.

**Tests.** The three `search_*` tests in qcf-client's `tests/outbox.rs`, and
`sending::unknown_send_is_resolved_on_request_and_that_is_offered_before_a_resend` on real processes.
