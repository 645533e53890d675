# omit-2: leaders that omit a note for a whole hold mark the syncs at its server

**Found by** the fix of [omit-1](../../fixed/server/omit-1.md), which left it. A model's review noticed that its test compared only uploads at one server.

**How it shows.** If every leader of a hold omits an envelope, its server confirms none of the uploads that waited there. Their next syncs download manifests, and those of other servers' clients do not.
With 2 million users that leaves about 60 suspects (computed), and on a small network one. It takes about five Byzantine leaders in a row at 100 ms, which happens in 0.2% of the views with 13 of 40 (computed).

| Option | Problem |
|---|---|
| Wait for blocks of f + 1 leaders | It is exact, but takes 3 to 5 s at 100 ms, and far longer under load. Every sync would last that long |
| Wait for the envelopes that peers have gossiped too | A liar could give each server an envelope that no other has. Every sync would then download manifests |
| Repeat the upload in the next sync, in place of the manifests | Servers keep envelopes for 80 minutes, so it fails devices that sync rarely. A second server sees the note |
| A short proof that a note is absent | It would end all downloads of manifests. See [liarsync-2](../client/liarsync-2.md) |

**Test.** `leaders_that_omit_envelopes_for_longer_than_the_hold_unsettle_padding_at_every_server` is expected to fail. With 2 of 7 such leaders and a round trip of 250 ms, that happens to 3 of its 64 notes.
