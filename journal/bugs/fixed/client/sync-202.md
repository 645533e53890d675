# sync-202: at a round trip of 6 s every upload expired

**Found by** a model-run test of [the scheduled upload](../../../decisions/scheduled-upload.md). No release had it.

**Cause.** The client limited the time from its upload to the release by the server's longest wait, 6 s. That time must also cover a round trip. The hold grew with the round trip too, although it only waits for blocks.

**Fix.** The link's round trip is a part of its own, which no limit and no budget shortens. The server waits for up to 12 s, in case the link has become faster.

**Cost.** A stranger's request can occupy a gateway for 20 s in place of 14.

**Test.** `upload_arrives_before_its_release_at_a_round_trip_of_6_s`.
