# storm-1: with 13 servers down, one starved server fails sends under load

**How it showed.** First on one machine: `storm --scale 0.1` on 40 servers and 32 virtual cores, a release build of 208bcaaa. Its host gave that machine only half to two thirds of the time that it asked for.

| Seed | 1799557032 | 1799557215 | 1799557424 |
|---|---|---|---|
| Violations of P4, P5 and P6 | 69, 4,016 and 2 | 115, 4,747 and 2 | 105, 2,224 and 2 |
| Failed acceptances, of 3,000 | 1,703 | 2,732 | 1,922 |
| Longest gap in writes | 38 s | 42 s | 28 s |

Then at full size on 88 machines, at 41c52674: 46 and 3,191 of 30,000 acceptances failed in two runs, although the servers were only half busy. No accepted send was lost in any run.

## Cause

A build that logged each step of each view showed it. These are the milliseconds from a proposal to the n-th vote, as the median / 90th percentile:

| | 14th | 24th | 26th | 27th | Failed views |
|---|---|---|---|---|---|
| 40 servers | 57 / 74 | 66 / 83 | 70 / 88 | 70 / 90 | 0 of 65 |
| 27 servers | 75 / 103 | 115 / 237 | 230 / 311 | 328 / 519 | 16 of 81 |

Four servers cast most of the 27th votes, and each lost 24 to 38% of its time to its host. They had the proposal as early as anyone. But each envelope costs every server 0.55 ms of Argon2 and decoding, and their queue of checks lagged:

1. A proposal names its envelopes by id, and the server looked only among those that it had verified. In 40% of the views it fetched from the leader what lay in its own queue, which took a round trip.
2. It then verified up to 440 envelopes before it voted, and stopped the queue meanwhile. The queue later verified the same envelopes again, and so never caught up.
3. Slower blocks were larger, and made clients ask more servers.

Release 0.3 checked one signature for 128 records, so it had no such work for each record.

## Fix

A voter skips the proofs of records and envelopes once 14 peers have voted for the block: the first honest one among them has verified all. And a proposal is rebuilt from unverified gossip too.

In the simulation, 5 of 7 servers run, one of them on slower cores, during 5 s of 300 sends a second. Each cell has the blocks, of 33 possible, and the sends that still wait.

| Slower by | Before | Rebuilt from the queue | Skipped proofs | Both |
|---|---|---|---|---|
| 8 times | 25; 155 | 34; 158 | 25; 155 | 34; 158 |
| 12 times | 9; 866 | 8; 933 | 21; 124 | 20; 200 |
| 20 times | 5; 1,266 | 6; 1,202 | 18; 278 | 17; 202 |

Every voter still verifies hops, slices, dealings, revocations and changes. So 14 liars gain only unpaid records and envelopes without a valid proof, and they could decrypt a batch already.

## The second attempt

Those two changes were not enough. On other machines, of which one server lost 56% of its time and three more over 30%, blocks fell to one a second (fc5c9093). The slowest server computed for 38% of its time and was idle for 6%.
Its event loop spent 60% of the time in steps of over 10 ms. On the same machines c5475ac7 kept its blocks within 0.84 s of each other, with 0.8 core of a server against 1.7.

| Change | Reason |
|---|---|
| A block takes 32 envelopes of each origin, not 16 submissions | At one block a second, 27 origins gave 432 a second, below the load. The backlog made every sender ask more servers. |
| An endorsed voter does not wait for its running checks | In one failed view, the vote came 270 ms after those checks had begun |
| A server whose event loop lags refuses reads and sends | They are the only load that others can take from it |
| Registrations run at a niceness of 5 | They took 0.2 core at the priority of votes, and 0.6 in `shutdown` |

The next `storm` had no violation, with one server that lost 35% ([figures](../../../measurements/where-the-time-goes.md)). **That run does not show each change's gain.** Its machines were better, and the highest median lag was 2.4 ms, below the 5 ms at which shedding starts.
So it stayed open until a run had a server that lost half of its time.

On one machine that its host did not starve, `storm --scale 0.1` then had no violation in three runs of be67664a.

The quota first counted 32 submissions. A review by a model computed that 13 liars could then add 2,080 paid envelopes to an honest leader's block, for 1 s of each voter's CPU time. Counting envelopes leaves them 468 at most.
The same review noted that clients can use up the reserve of 50 requests a second, and that padding needs no work, which became [shed-1](shed-1.md).

## The third attempt

A server now [verifies each proof once, and delays the gossip of hedged copies](../../../decisions/registration-throughput.md). With 5 of 7 servers, one that [lost 80% of its time](../../../decisions/load-shedding.md) failed no send, with or without shedding.

On 40 machines, `peak` then ran with 13 servers killed, and four busy loops on the four cores of one more (cab21e62, slots of 60 s). No operation failed, and acceptances took about 2 s. Three storms of b3127c9a had no violation either.
A burst of four times the peak still fails beside such a server ([overload-1](../../open/server/overload-1.md)).

## Wrong guesses and options not taken

- **Mixing starves the votes.** Its threads had a niceness of 10, and the relays, which do not mix, waited for a core as long as the servers did. Blocks slowed as much in a slot of default length, while almost no server mixed.
- **The disks.** A voter's two syncs took 4 to 8 ms at the median, also on the starved servers.
- **A cache of verified envelopes,** shared by the gateway, the queue and the voter. A proof depends on the branch's beacon, so the key needs the context too. It was built in the third attempt, since a hedged copy was still verified at each gateway.
- **A leader that sees itself blamed gives up its view at once.** One view at full size took 1.2 s, because the others needed the blamed leader's vote to skip it. Twelve pauses in the simulation led to no such view, so the change had no test and was not kept.

**Tests.** No test has reads beside a starved server, since the simulation charges nothing for them. The two tests of a starved server in `simulation/stall.rs`. The table shows each without its fix.
