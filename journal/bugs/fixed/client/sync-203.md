# sync-203: a time budget shortened an upload's way to the server

**Found by** a model-run test of [the scheduled upload](../../../decisions/scheduled-upload.md). No release had it. With a budget of 25 s, no note left at a round trip of 2.5 s, or at 32 kbit/s.

**Cause.** The budget scaled the whole time until the release, including the round trip that it must cover.

**Fix.** That of [sync-202](sync-202.md), at no further cost. On 15 links from 32 kbit/s to a round trip of 3 s, with budgets of 10 to 35 s, all 45 syncs then sent their note.

**Wrong guess.** That the transfer time needs a fixed part too. With one, the answer missed a budget of 10 s at 64 kbit/s, and the other links that were compared gained nothing.

**Test.** `budget_of_25_s_does_not_shorten_the_way_of_an_upload`.
