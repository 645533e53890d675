# note-1: a sender was told that she was done after a part of her note had been abandoned

**Found by** a model's review of `combine_outcomes`.

**Cause.** The records of a note lie in consecutive slots, so the operators can abandon the key of some after others have been delivered. That is the usual fate of a long note
that is in flight when they do. Differing outcomes became `Unresolvable`, which for an accepted entry means a missing receipt. So she read "you are done" and "Do not send it again",
although her client had just verified that a part would never arrive. If that was the last part, the reporter could not answer.

| Option | Problem |
|---|---|
| The outcome of the last record | Refused says that nothing arrives, and Saved that everything has. A refusal also erases the reply key. |
| Unknown | The outcome is known. It also offers a search, which shows the mailbox and finds only the last record. |
| **A final status of its own, `Incomplete`** | One more status. JSON and the bindings keep their outcomes: `unknown` and `Unresolvable`, with `is_accepted` false. |

The request stays open, since its last part may be the one that arrived.

**Test.** `note_with_an_abandoned_part_is_incomplete_and_can_be_sent_again` was seen failing. It removes manifests from simulated servers. No real cluster has abandoned a part.

**Left.** A restore on another device shows such a note as accepted if its last part, and so its backup, has arrived.
