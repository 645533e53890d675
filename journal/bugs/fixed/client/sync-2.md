# sync-2: a relay that repeats an upload learns whether it was a note

**How it showed.** In [a model's review](../../../measurements/sync-review.md) of 96540c5f, by reading. No release had it.

## Cause

A server cannot tell a relay's copy of a sealed request from the original, and its mempool kept four waiters for one payload. A relay could send an upload five times at once, and give
the client the last answer. For padding that is a confirmation. For a note it was a refusal, so the client asked another server. That worked on any sync.

## Fix

A payload can have as many waiters as the server has waiting nonces, 4,096. Every upload needs a nonce, so a burst that reaches this limit fails padding too.

| Option | Verdict |
|---|---|
| Submit the note again after the two blocks | It verifies the proofs again, so the fifth answer is later only for a note |
| Remember each sealed request, and answer a copy from memory | It also closes the gap below. It needs a bounded store that lasts for a slot, and was not built |
| **One limit for waiters and nonces** | Chosen |

**Test.** `every_copy_of_a_repeated_request_gets_the_position_of_its_payload`, on the pool, with a record. No test repeats an upload through a relay.

## What it left

The server verified a note's proofs for each copy, and nothing for padding. That is [sync-5](../server/sync-5.md).

Its filter left two differences, which a model's review listed. A copy was decoded before it was rejected, and a note has more to decode. And a relay that filled the filter could get a copy through, whose proofs were verified again.
The gateway now rejects a copy by its size and key, before it decodes it. An upload also [expires](../../../decisions/scheduled-upload.md) within seconds, after which a copy is dropped unread. Neither has a cost.
`held_upload_enters_a_block_at_its_own_time_or_never` tests the expiry, and `copy_of_an_upload_is_rejected_before_it_is_decoded` the gateway. No time was measured.
