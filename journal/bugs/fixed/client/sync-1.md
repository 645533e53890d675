# sync-1: a relay that delays an upload beyond its slot learns whether it was a note

**How it showed.** In [a model's review](../../../measurements/sync-review.md) of 96540c5f, by reading. No release had it.

## Cause

Honest servers refuse a note whose slot has ended, and never refuse padding. The refusal has padding's size and time, but the client acted on it: it took the note to further
servers, and its next sync downloaded the slot's manifests. Padding ended with the first answer.

An upload starts two timeouts before the end of its slot at the latest, and tries for one, so this looked unreachable. But a relay that sends bytes stops a timeout for up to 5 minutes.
It could so test every sync in the last quarter of a 20-minute slot, with no help from a server. By delaying the terms too, it makes the client's estimate of agreed time lag, and reaches further.

## Fix

An answer is *late* if the slot may have ended by then: by the terms' time, their age, and the duration of the call for them. A late answer ends the upload even if it is a refusal,
and the upload stays unconfirmed even if it was padding or is accepted. So the next sync downloads the manifests in every case. An acceptance is stored at once.

| Option | Verdict |
|---|---|
| End the upload at any refusal | The next sync would still resolve only a note, and one liar could hold each note up for a slot |
| Judge by the time of the answer's checkpoint | An acceptance has an earlier checkpoint than padding, so a relay could aim between the two |
| Abort the upload when the slot may have ended | It discards acceptances, and often so with short slots under load |
| **Judge by the client's clock, which no content changes** | Chosen |

**Test.** `upload_that_a_relay_delays_beyond_its_slot_ends_alike_for_a_note_and_for_padding`. Without the fix, the note took five uploads and a manifest, and padding one upload. The simulated servers had answered a refused upload with a rejection, unlike real ones, and no test had one.
