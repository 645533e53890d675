# revocation-follow-ups: a revoked device could forge a follow-up

**Found by** a model's review of revocation, by reading.

**Cause.** A follow-up proved its source with the thread's token, which the recipient's devices derive from the first request. A revoked device can open that request, and so could write to the owner as "the same source".

There was a second case. A named sender's revoked device could follow up in the thread of a request that had been verified before the revocation.

| Option | Verdict |
|---|---|
| Mark every follow-up of a thread from before the revocation | Needed in any case, since the thief had the device before the owner revoked it. Alone, it marks the genuine ones for ever. |
| Sign with the first request's scalar | 48 bytes of a note of 240, in a released format. The source erases that scalar after 31 days, for forward secrecy. |
| A MAC under the secret that this scalar shares with the new generation's identity | Needs the scalar too, a pairing for each follow-up inside a commit, and a new kind of record |
| Make the follow-up's U a multiple of the first request's | No bytes, but the later scalar would reveal the earlier one, and it is a construction without a proof |
| **Derive the tag of the answered reply from its session key** | Chosen, with the marking. It takes no byte. A reader [still accepts the earlier tag](operator-202.md). |

**Fix.** A follow-up already ended with 4 bytes of the id of the reply that it answers, which a thief can find in the public log. They now derive from that reply's session key, which only the source and the replying profile have.
The profile stores the generation under which it sent each reply, since a copy of the profile has the earlier session keys. It also stores the generation whose key opened each request.

Whether a follow-up is verified is decided whenever it is loaded, by the [rules in the reference](../../../../docs/reference/revocation.md#follow-ups). So a revocation also marks what was fetched before it, and no interface can forget the check.
An unverified one has `is_follow_up` false, so an app that knows only that field claims nothing. A fetch's preview leaves such follow-ups to the commit, which has the whole thread.

A guess of the tag succeeds once in 2^32 for each such reply, costs a request's work, and shows in the inbox when it fails.

**Wrong guesses.** Comparing the first request's time with the revocation's would have marked every thread of the next 30 hours. A tag alone is not enough either: if the owner replies to a forged follow-up, the thief has that session key.
So a reply counts only if it answers the first request or a verified follow-up.

A second review by a model found two more ways into a thread, and a test showed each:

- The thief seals a record of the kind `Request` with the first request's point and secret. The owner's earlier key opens it for 30 hours after the revocation, and it gets the same `thread_id`. It was no follow-up, so the thread showed it without a warning. Every request that another of its thread precedes is now checked.
- A named request that was fetched after its device's revocation has no `sender`, so its follow-ups were shown as from the same source. Its `revoked_sender` now counts too.

**Limits.** A genuine follow-up stays unverified on the address's other devices, if its note leaves no room for the tag, and if the first request can no longer be answered.

**Tests.** The five in `real_clients/sends/revocation/follow_ups.rs`, and `follow_up_that_a_revoked_device_can_forge_is_never_shown_as_from_the_same_source` for the command line and the page.
