# limits-1: one default batch stops all blocks for minutes on links of 10 Mbit/s or less

**How it showed.** In a model-run test of 0dcaf61f on real processes, with `tc` on the peer traffic. One send makes a batch of 17 slices. While they were appended, no block was finalized for 13 to 442 s.

## Cause

1. A combiner gossiped each waiting slice again every 1.2 s, whether or not the last copy had left ([limits-2](limits-2.md)).
2. Every leader proposed the slices that it had. Voters lacked them, so every view failed, and each failure made them fetch further copies.
3. A vote had priority only until it was written. It then waited behind whole slices, the socket's buffer and the shared uplink's queue.

## Fix

- **Copies and proposals.** Servers announce the large transactions that they hold (`LargeGossip`). An origin sends a copy only to a peer that lacks it. A leader proposes one only when a quorum holds it, and none after two late views.
- **Votes.** Large messages travel in fragments under a window that follows their delay. [bulk-pacing](../../../decisions/bulk-pacing.md) has the design and its cost.
- **The batch.** Timers no longer repeat a transfer that is progressing. That applies to a blob's part, to asking more attesters, and to fetching a proposal.

| Servers | Limited peer traffic | Longest time without a block, before | After | The batch, after |
|---|---|---|---|---|
| 4, one down | None | 0.3 s | 0.4 s | 26 s |
| 4, one down | One server, 10 Mbit/s | 13 to 74 s | 0.4 s | 40 s |
| 7, two down | One server, 10 Mbit/s | 128 s | 0.4 s | 81 s |
| 4 | Every uplink, 10 Mbit/s | 85 and 102 s | 0.3 s | 40 s |
| 4 | Every uplink, 2 Mbit/s | 442 s, until the run ended | 0.6 s | 186 s |

Each figure after the fix is one run on four busy cores. At 2 Mbit/s, later runs took 175 to 206 s, and in most of them one server lagged while the others committed. That is open as [links-201](../../open/server/links-201.md).

**Cost.** A large transaction reaches a block one hop later. If a connected server does not announce it, that is at least 5 round trips later. It gets into no block if its origin stops before a quorum has it; another combiner then takes its turn. The peer messages have changed.

## Wrong guesses

- **That the three causes were all.** With them fixed, blocks flowed at 2 Mbit/s, but the batch was still being decrypted after 210 s. The author had asked further attesters after 7 s, which divided its uplink by three.
- **That a quorum of holders suffices.** The fourth server then fetched up to four more copies, lacked the parent of the next proposal, and failed its view. The servers queued 121 MB in place of 65, and blocks paused for 5.2 s. Leaders now wait for stragglers in proportion to the time that the quorum took.

## Tests

The simulation now has shared uplinks, and its random faults include a slow one. These tests failed without their part of the fix:

| Test | Failure |
|---|---|
| `blocks_continue_while_a_batch_crosses_uplinks_of_2_mbit_s` | The batch was unfinished after 120 s. It now takes 60 s. |
| `a_slice_whose_first_copies_are_lost_is_gossiped_again_and_fails_no_view` | A leader proposed the slice that its voters lacked. |
| `leaders_omit_a_slice_after_late_views` | No block for 18 s |
| `a_vote_and_a_small_response_wait_behind_only_the_first_bytes_of_a_large_message` | The vote arrived after 4 MiB. |
