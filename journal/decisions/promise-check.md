# The independent promise check

Every check and review in this entry was done by a model that wrote none of the product's code.

## After reservations

### Results on dbfcf3e

Release build, seed 0, four scenarios at once on 32 cores, each run once, with 100 sends and 100 fetches of the load a second.
**All 17 passed. `crashes` at 500 failed as `unproven`**, and was not repeated. No safety rule failed in any run. The counts are the load's.

| Scenario | Sends saved; refused; unknown | Fetches fresh; other | Longest gap of receipts; of registrations, s |
|---|---|---|---|
| `short` | 6,038; 0; 0 | 6,099; 0 | 0.82; 0.47 |
| `crashes` | 10,333; 0; 0 | 10,455; 0 | 1.75; 0.90 |
| `outages` | 12,449; 4,374; 0 | 12,744; 3,950 | 0.00; 0.48 |
| `mixes` | 9,040; 0; 0 | 9,085; 0 | 0.00; 0.58 |
| `mix_disks` | 7,492; 0; 274 | 7,801; 0 | 0.00; 0.50 |
| `partitions` | 9,424; 870; 0 | 9,540; 837 | 0.72; 1.24 |
| `damage` | 10,948; 0; 0 | 10,998; 0 | 0.45; 0.46 |
| `periods` | 12,547; 0; 0 | 12,447; 0 | 0.90; 0.75 |
| `roster` | 10,273; 0; 0 | 10,169; 0 | 1.31; 1.14 |
| `links` | 24,810; 0; 0 | 24,705; 0 | 0.85; 0.71 |
| `codenames` | 9,166; 0; 0 | 9,271; 0 | 0.55; 0.73 |
| `lies` | 11,436; 0; 0 | 11,340; 0 | 0.85; 0.89 |
| `recovery` | 7,786; 0; 0 | 7,875; 0 | 1.65; 1.87 |
| `exhaust` | 8,496; 0; 0 | 8,373; 0 | 1.25; 2.90 |
| `forge_certificate` | 8,380; 0; 0 | 8,267; 0 | 0.83; 0.92 |
| `flood_records` | 8,910; 0; 0 | 8,931; 0 | 0.96; 0.71 |
| `invalid_block` | 8,398; 0; 0 | 8,230; 0 | 1.07; 1.12 |
| `crashes` at 500 | 56,812; 0; 0 | 56,388; 0 | 2.94; 2.19 |

At 500, 31 sends failed `load_service`: they were saved after up to 33.1 s, against a limit of 27 s. All began between 25 and 34 s.

| Start of the send, s | Runnable tasks, medians of 5 s | Median time to the upload, s |
|---|---|---|
| 0 to 15 | 51 to 98 | 0.5 to 0.6 |
| 20 to 50 | 132 to 188 | 4.6 to 10.5 |
| 55 to 115 | 21 to 56 | 0.5 |

The delay began before the first fault and ended while faults continued, so CPU starvation is the probable cause. Running this load beside three
other scenarios was a mistake, and unrelated tests ran then too. The slow sends needed 12 to 20 s until their upload, and 27 of them shared a slot
that was answered 9.7 s after its end, which matches an entry's wait for a reserved upload. Each failed reservation repeats the work, so the load
may have prolonged the starvation; the record cannot show that.

A beacon first applies after one period or 10 minutes, which only `periods` reaches. On a separate idle cluster that was 23 minutes old, a
registration, a send, a fetch and `qcf status` succeeded.

### Review of the rules

The rules had not changed since the previous run.

| Rule | Assessment | Change |
|---|---|---|
| A receipt may be lost with a mix's disk | The threat model allows it, but any later loss excused a command, even one that had ended long before | A send that waited for its answer in service is excused only by a loss before its end. It still need not be a mix of its route, which the record lacks |
| A late upload can be `unproven` | It always failed the run. With reservations, a slow sender takes a later slot instead | It is `violated`. None occurred, even in the starved run |
| `stalls` counts the load's last receipts | Still needed: a sender that is killed after its reservation holds a short slot for 10 s | None |
| Codenames and follow-ups | No rule for the first, and a single follow-up, in `roster` | The scenario `codenames` and the rule `restore`. A restored profile also counts as a recipient in P1 and P2 |

## Under load, with mixes

Earlier runs had 20 sends a second at most, because each is a process.

| Choice | Instead of | Why |
|---|---|---|
| `qcf-lab load` beside the commands | A replay | A replay starts its own cluster of the lab's servers, and not of the shipped binary |
| The checker judges every result of the load | Unchecked traffic | Most receipts and fetches are then evidence, at the cost of one JSON line each |
| More mailboxes as the load rises | The scenario's 1 or 4 | Each newcomer would decrypt thousands of records |
| Partitions through the lab's hook | A packet filter | It needs no privilege. It cannot separate relays or mixes |

### Results on f958840

Release build, seed 0, two scenarios at once on 32 cores, each run once: 5 commands' sends, and 100 sends and 100 fetches of the load, a second.
One more run had 500 of each. **All passed.** The counts are the load's.

| Scenario | Sends saved; refused; unknown | Fetches fresh; other | Longest gap of receipts; of registrations, s |
|---|---|---|---|
| `short` | 5,647; 0; 0 | 5,624; 0 | 1.74; 0.68 |
| `crashes` | 9,946; 0; 0 | 10,167; 0 | 0.98; 0.91 |
| `outages` | 12,543; 4,429; 0 | 12,530; 4,181 | 0.51; 0.34 |
| `mixes` | 8,978; 0; 0 | 8,839; 0 | 0.73; 0.76 |
| `mix_disks` | 7,306; 0; 218 | 7,437; 0 | 0.02; 0.93 |
| `partitions` | 8,929; 884; 0 | 8,964; 834 | 1.23; 1.49 |
| `damage` | 10,646; 0; 0 | 10,751; 0 | 1.00; 0.40 |
| `periods` | 12,732; 0; 0 | 12,694; 0 | 0.76; 0.50 |
| `roster` | 11,296; 0; 0 | 11,535; 0 | 2.13; 1.60 |
| `links` | 24,184; 0; 0 | 24,104; 0 | 0.97; 0.82 |
| `lies` | 11,101; 0; 0 | 10,940; 0 | 0.82; 1.09 |
| `recovery` | 6,350; 0; 0 | 6,536; 0 | 1.80; 1.01 |
| `exhaust` | 8,482; 0; 0 | 8,538; 0 | 2.38; 1.65 |
| `forge_certificate` | 7,739; 0; 0 | 7,871; 0 | 1.40; 1.82 |
| `flood_records` | 7,800; 0; 0 | 7,623; 0 | 0.85; 0.99 |
| `invalid_block` | 7,712; 0; 0 | 7,732; 0 | 1.80; 0.57 |
| `crashes` at 500 | 50,349; 0; 0 | 50,452; 0 | 2.03; 0.95 |

A gap of receipts omits the wait for a slot. The unknown sends are those of mixes that lost their disks. No run had more than 10 servers.

### Findings

| # | Finding |
|---|---|
| 1 | Without any server, a fetch took 18 s and not 12. The first guess was congestion. In fact the relay holds a read for 6 s, which the client took for link time. Fixed. |
| 2 | In a partition, a sync with a pending receipt took 17.5 s: 12 s for a checkpoint, and then 5 s at the entry. Fixed: it now leaves that receipt to a later call. |
| 3 | Since replaced by reservations. A sender that takes an offer and uploads nothing delays that slot's receipts by 10 s, at no cost. The longest send of most runs is therefore 12 s. It is by design, and 2% of a real slot. |
| 4 | Since addressed: a late attempt lengthens the sender's lead. Once a request for an offer takes longer than a slot, the client asks for one closed slot after another and is refused. Seen only with slots of 1 s on a starved host. |

### A starved host

A first pass used debug builds beside compilers, with 120 to 250 runnable tasks and about 4 cores for a whole cluster, at 100 or 200 a second. It lost no
record and gave no wrong answer, but most scenarios failed P6 as `unproven`, with gaps of up to 38 s. Nine uploads of commands missed their slots and stayed
`unknown`, which failed `outbox` in `crashes` and `roster`. A release build of 0ccac65 failed `roster` at 200 a second as `unproven` too.

The evidence for starvation: the generator got 0.5 to 0.8 of a core, and its fetches took 4 s while those of commands took 0.5 s. In the longest stall of `lies`,
views kept ending, and a block followed within 2 s of the servers doubling their timeouts. The runs above have the same limits and seed, a release build, and a
higher scheduler weight.

### Changes to the rules

| Rule | Change | Assessment |
|---|---|---|
| `fresh`, `accepted`, `files` | By the authors of `sync` and the mixes | Stricter |
| `outbox` | An interrupted upload may stay unknown, if it is in no log | Needed, since no client searches a log any more. The checker does that itself |
| `stalls`, `timeouts` | 1 s more, or 3 s beside a stopped mix; 3 s more with reply mailboxes | Looser, by what slots and the start window add |
| Hostile scenarios | None, but a new price now applies after 120 s, so their liars never got free work | Weakened unnoticed. They now found the cluster with that price |
| `availability` | A fetch with expired keys may be stale | `expiry` demands that, so the two contradicted each other. Another model checked it |
| `stalls` | After the last command has started, the load's receipts count | Finding 3 looked like a stall once no later slot had a command. Another model checked it. Without a load it can still fail so |
| `load_outcomes` | An unacknowledged upload that is in no log can be `unproven` | It still fails the run |

## Before the mixes

The scripts of the first check were not kept, so nobody could repeat it. This one is `promise-check/`, which
[docs/development/promise-check.md](../../docs/development/testing.md#the-promise-check) describes, and CI runs a part of it. Its rules come from the
project's requirements and the docs. Product code was read only for the lab's undocumented control files, its
difficulty for free work, and the cause of the stale fetch below.

### Choices

| Choice | Instead of | Why |
|---|---|---|
| `qcf inbox` after each fetch | Adding up the fetches' reports | A killed fetch stores messages that it never reports |
| Its own parser of the period files | The lab's dump | The dump shares the store's code |
| Open-loop sends | Loops of clients | A client that backs off would lengthen the measured stall, or hide one |
| The verdict `unproven`, which fails | Skipping time limits on a busy host | Starvation then excuses nothing, and still shows as the likely cause |
| Tests that edit records of real runs | A synthetic history | A synthetic one repeats the author's reading of the docs. The two records take 180 kB. |

### Positive control: release 0.1 (5630b59)

| Scenario | What it found |
|---|---|
| All seven that ran | A registered source is told `fresh` while replies wait, and never gets them |
| `periods` | One of three users whose fetches were killed was never warned of deleted periods, and the other two only once. `fresh` with expired keys. A renewal without the oldest retained period, and its request lost without a warning. |
| `damage` | After one flipped bit each, all four servers exited and never became active again |
| `links` | Sends and registrations failed at round trips of 4 and 6 s (`unproven`: the host was starved, but each ended at 12 s exactly). All 188 proxy connections went to gateways. |
| `roster` | After the replacements the founding file stopped working: 61 failed commands |

`short`, `outages` and `lies` showed only the first row. The first five scenarios ran before the rule `blocks` and
the watcher existed. The control did not show the fetch that takes 24 s without a quorum, which needs a kill in mid-download.
The lab of 0.1 has no hostile modes and its wire format differs, so those four scenarios have no control.

### Results on 4973af4

Release build, on one machine with 32 cores and up to four scenarios at once. The median count of runnable tasks was
7 to 29. Each scenario ran once, with seed 0 and 5 sends a second, or with seed 1 and 20 a second where marked *.

| Scenario | Servers | Saved sends | Fresh fetches | Longest gap of receipts; of registrations, s | Memory growth; limit, MiB |
|---|---|---|---|---|---|
| `short` | 4 | 193 | 168 | 0.48; 0.36 | |
| `crashes` | 7 | 391 | 380 | 0.58; 0.53 | |
| `crashes` * | 40 | 1,634 | 398 | 0.60; 1.08 | |
| `outages` | 10 | 493 | 319 | 0.31; 0.32 | |
| `damage` | 4 | 363 | 342 | 0.44; 0.29 | |
| `periods` | 4 | 473 | 437 | 0.57; 0.45 | |
| `roster` | 7 | 333 | 323 | 0.59; 2.03 | |
| `links` | 4 | 599 | 576 | 0.46; 0.70 | |
| `lies` | 7 | 450 | 413 | 0.64; 0.58 | 47; 230 |
| `recovery` | 7 | 237 | 229 | 0.44; 1.49 | 34; 209 |
| `exhaust` | 7 | 298 | 269 | 0.68; 0.58 | 61; 234 |
| `exhaust` * | 13 | 1,160 | 257 | 0.71; 0.79 | 79; 269 |
| `forge_certificate` | 7 | 307 | 264 | 0.59; 0.59 | 16; 225 |
| `forge_certificate` * | 13 | 1,155 | 272 | 0.57; 0.67 | 15; 257 |
| `flood_records` | 7 | 298 | 283 | 0.57; 0.43 | 32; 226 |
| `flood_records` * | 13 | 1,196 | 293 | 0.40; 1.57 | 47; 259 |
| `invalid_block` | 7 | 297 | 291 | 1.03; 0.63 | 29; 225 |
| `invalid_block` * | 13 | 1,158 | 276 | 0.58; 0.65 | 33; 257 |

No run lost a record or gave a wrong answer, and every server was active within 2.0 s of a start with a quorum. One
check failed, in `periods`, because its rule was wrong; see below. With a debug build on 2 cores, the tests and `short` took 79 s.

The hostile modes did not run with 13 liars of 40, where runs of faulty leaders occur. Each lasts about a minute, so a slow
leak would pass. Honest servers blocked the `exhaust` servers 5 and 25 times, so those did not reach every peer throughout.

### Findings

| # | Commit | Finding |
|---|---|---|
| 1 | da1e5d2, fb15876 | Six changes of parameters, about 1 s apart, stalled registrations while receipts flowed: for 6.3 s on a starved host, and 3.1 s on an idle one. One registration took 14.5 s. A client noticed a new epoch only at its next checkpoint, after up to 3 s. Fixed in 4973af4, where the same scenario and seed gave 2.0 s. |
| 2 | da1e5d2 | Open, seen once, on a starved host. Half a second after all servers were killed, a relay logged that it was overloaded, and limited operations for 5 s. A fetch then failed after 18.5 s instead of 12. It did not recur on fb15876 or 4973af4. |
| 3 | da1e5d2 | `exhaust` stalled receipts for 3.2 s and registrations for 4.1 s, with over 100 runnable tasks on 32 cores: `unproven`. Two of the five honest servers had also blocked both liars within 2 s, which weakened the mode. On fb15876, which had already changed the mode, and an idle host, the gaps were under 0.8 s. |

### Rules that were wrong

| Rule | Mistake | Replacement |
|---|---|---|
| `fresh`, `notices` | They forgot a warning that the user had dismissed | It still covers its periods |
| `sizes` | It compared the most frequent byte counts. A relay's key list has 105 bytes less for each dead server, so those follow the faults. A majority of equal neighbors was fragile too: 53 of 82 while clients hedged around liars. | The rate of equal neighbors, against that rate within one group |
| `durability` | It waited for an intact read of the disk and then recorded another, which overlapped an append and showed a gap. The stopped server's file had none. | It records the read that it waited for |
| `availability` | It demanded `fresh` of a fetch during which a renewal of the same profile ended. New keys make the mailbox due on purpose. | Such a fetch may be stale if its download finished. The run was not repeated: its record was judged again, and another model checked this change. |

The first three were corrected before the runs on 4973af4, and nobody else has checked those changes.

## Release 0.1

The recorder and the checker shared nothing with `qcf-lab check`. Both were Python scripts outside the repository.

### Promises and rules

| Promise | Rule on the record |
|---|---|
| P1 | Each saved record has n - f signers, a receipt that verifies offline, and the same position in the period files of every server, which the checker parses itself. No log holds a record twice. Each note reaches its recipient once, and nobody else. |
| P2 | The ranges of a profile's fetches have no gap and never move back. A fresh fetch covers every receipt that existed when it began. Deleted periods are reported. |
| P3 | Sizes and latencies of sends to registered and unregistered addresses, compared by a model, without a statistical test |
| P4 | A registration has n - f valid shares, and names no honest server |
| P5 | Without a quorum a send is refused and a fetch is not fresh. A refused record is on no disk. The outbox resolves each unknown or killed send truthfully, unless its period was deleted. |
| P6 | With a quorum, every command succeeds, and receipts are never 3 s apart |
| P7 | No file of a server or relay holds an address or a note as text |
| P8 | Each registration's notice is in its inbox |
| Recovery | A restarted, wiped or restored server is active within 15 s, and none panics |
| Commands | One JSON object with the documented fields, the exit code of its outcome, and an end within 30 s. Both sides of a reply have one session key. |

### Method

About 20 concurrent loops of real `qcf` commands send, fetch, reply and register. Some are killed at a
random moment, and some fetches share a profile. That is about 10 sends a second, so P6 is not checked
at 500. The machine's load average was 75 to 190 on 32 cores.

| Scenario | Servers | Faults | Saved sends, fetches | After the fixes |
|---|---|---|---|---|
| Faults | 7 | Leader kills, f paused, wipes, restored data and whole image, a lost vote journal, kills during recovery, relays killed and paused | 857, 421 | 755, 384 |
| Outage | 10 | All killed five times, twice with f damaged disks; f + 1 killed for 36 s; f + 1 paused for 14 s | 268, 187 | 260, 168 |
| Periods | 7 | 30 s periods, with an outage and a restored image across period ends | 977, 443 | 783, 396 |
| Large | 40 | 13 killed with the leader, 6 wiped, 14 killed, all killed | 387, 260 | Not repeated |
| Liars | 7 | Two servers in each of the ten Byzantine modes in turn | 1,541, 670 | Not repeated |

No run lost a record or gave a wrong answer. The first runs had two violations of availability, both
from finding 1, and the runs after the fixes had none. Five edits of a history (a position, a refusal,
a lost message, a short fetch, a false `fresh`) were each caught.

Two rules were wrong at first. A fetch need not start at the end of another, because concurrent fetches
share one cursor; their union must have no gap. And the engine logs `ERROR ... mailbox closed` or
`receiver closed` when it is stopped on purpose, which breaks no promise but will alarm an operator.

### Findings, all fixed

| # | Found by | Finding |
|---|---|---|
| 1 | The record | A paused server read nothing current for about as long again after it resumed, while its state was `active`. After a 14 s pause of f + 1, nothing was saved for 12 s more. The peer network blocks a connection on its ping rate limit, and a ping a second had queued. With one ping in 300 s, the first fresh fetch came after 0.2 s. Builds with different ping intervals cannot share a network. |
| 2 | Reading, then a test | A leader could answer a block query with forged ancestors of a far epoch. The voter kept up to 5 MB a turn forever, and past 512 blocks it stored no proposal without fetching it. |
| 3 | Reading, then a test | A leader could put its block time at the limit of the fastest clocks. The slowest voter then refused the next honest blocks, whose time must be later: 29 of 89 views failed at 2 s of skew. The parent's time plus 1 ms is now always accepted. The first test passed without the fix, since the liar's certificates carried the votes that it withheld. |
| 4 | Reading | Two records with one 128-bit key (2^64 hashes for their sender) made a block's validity depend on what a server had committed or held in its mempool. A server exits on a finalized block that it finds invalid. There is no test, as that needs a collision. |

Seeds 0 to 103 of the simulation pass with these fixes.

### Open, from reading only

- **Inbound bytes have no quota.** A peer may send 256 messages of 5 MB a second on a channel, the replica
  hashes each pending record before it checks for room, and a channel queues 8,256 messages. Liars with
  fast links could saturate the replica and fill memory. Commit e82aee2 has since added a byte quota for each
  peer, with a unit test; no flood of that size was run against it.
- **Liars can probably get an honest leader penalized.** A liar gives its block to only f + 1 honest servers.
  The next leader asks one random peer for it, and three more after two round trips, and then has no time
  left: about one turn in six at 40 servers. The cap of f exclusions keeps most leaders honest.

### Review of changed tests

| Change | Verdict |
|---|---|
| Seed 510: a crashed run's messages are discarded | As strict. The cut precedes the copy of the disk, so each vote that left earlier is still checked. |
| Seed 760: a new member counts only beside a founder that knows the new roster | Justified, since no running server could know of the change. It is a real limit, though: more than f of the old roster may not stop before the new one has learned of the handover. `docs/operators/ceremony.md` now says so. |
| A restarted server is faulty until it answers | As strict as the design, which counts it among the f until it has caught up. The checker no longer notices a slow start. |
| P6 clips operations to the leader's window | Weaker. The window was 5 s and the limit 30 round trips, so from about 200 ms even an endless stall could pass. The window is now the limit plus 2 s, which is unchanged at 100 ms. |

### Repeat after the last fixes

A second model, which also wrote none of the code, ran the unchanged recorder and checker once on the
release build of 9ce1470. The five scenarios and the privacy audit ran concurrently, at a load average of
35 to 92.

| Scenario | Saved sends | Fresh fetches | Longest receipt gap with a quorum | Violations |
|---|---|---|---|---|
| Faults | 901 | 487 | 1.7 s | 0 |
| Outage | 285 | 182 | 1.0 s | 2 |
| Periods | 720 | 406 | 1.0 s | 0 |
| Large | 293 | 238 | 1.3 s | 0 |
| Liars | 1,179 | 633 | 0.9 s | 0 |

No run lost a record or gave a wrong answer, and no server logged an error.

**Both violations are of "the outbox resolves", and come from a defect in the recorder.** Two replies ended
as `unknown` during an outage. The recorder runs `qcf outbox` only for the profiles of sends, so it never
queried these two. The run was not repeated and the rule was not changed. Instead, the same cluster was
restarted and `qcf outbox` was run by the model on the replying profile. It reported the first reply as saved at
the position that all ten servers already held. It resubmitted the second, which was on no disk, and the
source then fetched it once, with the matching session key.

**Two restarts took 12.9 s and 13.7 s**, against a limit of 15 s; all others took at most 2.1 s. They were
in separate clusters, and both logged their first line at the same moment. The probable cause, not
confirmed, is that the Commonware runtime calls `syncfs` at startup, which waits for all dirty pages of the
filesystem, and a release build had just ended on it. If so, a vote journal on a filesystem with other
heavy writers delays a restart.

The README's "Try it yourself" commands all succeeded on 40 servers, with the prebuilt binary in place of
`cargo install` and with `--base-port` added.

### Review of a later test change

Commit 6cbfc61 makes the lying peer the only source of a wiped server for four seconds, because a small
transfer could end before that peer had connected. Reviewed by a model other than its author: it keeps
every assertion and adds a partition, so it is at least as strict.

### Repeat after admission control and the failure detector

A third model, which wrote none of the code, extended the recorder and the checker, read the changes since
90ace9f, and ran everything once on the release build of a767aab, at a load average of up to 130. That run found
finding 5. After its fix everything ran once more, on de4b095, at up to 70.

#### Changes to the check

No rule was loosened for an existing scenario. The recorder now runs `qcf outbox` for profiles that reply,
and the outage scenario keeps replies in flight: six ended `unknown` in the two runs, and all resolved.

| New promise or gap | Scenario | Rule |
|---|---|---|
| A server that is wrongly suspected costs only time | Suspicion: 7 servers, 65 pauses of 280 to 700 ms, of one server up to all; 30 of them with f killed | These pauses excuse no failure |
| P6 at 500 sends a second, with crashed leaders in a row | Leaders: 13 servers, nine kills of the next four leaders, `qcf-lab replay` beside the recorded clients | All earlier rules. The commits must show consecutive crashed leaders. |
| Overload refuses cleanly | Slow servers, slow relays: 2,500 sends a second for 50 s, with 7 servers on one core or 3 relays on about a quarter of one. Meanwhile a leader is wiped, a leader and a relay are paused, and f + 1 are killed. | Until 15 s after the overload an operation may fail and receipts may pause; no other rule is waived. A relay must log that it limits. |
| The lab's own sends | The last three | Each saved one is at its position on every disk, as parsed by this checker. No refused one is on any. Each unknown one resolves. |

Five edits of these histories were each caught. Double signing has no rule: a search of the logs found nothing
even when liars equivocated, so it could not fail and was removed. The check sees only its effect, logs that
differ. At first the overload scenarios offered 5,000 sends a second, and overloaded only the load generator.

#### Results

Each cell has the run on a767aab, and then the run on de4b095.

| Scenario | Saved sends | The lab's saved sends | Fresh fetches | Longest receipt gap with a quorum and no overload, s | Violations |
|---|---|---|---|---|---|
| Faults | 716; 816 | | 427; 460 | 4.1; 0.9 | 1; 0 |
| Outage | 258; 305 | | 171; 195 | 0.4; 0.3 | 0; 0 |
| Periods | 769; 863 | | 416; 450 | 0.7; 0.6 | 0; 0 |
| Large | 301; 374 | | 249; 296 | 1.2; 0.6 | 0; 0 |
| Liars | 1,243; 1,365 | | 659; 714 | 1.8; 1.1 | 0; 0 |
| Suspicion | 522; 627 | | 344; 384 | 1.7; 1.4 | 0; 0 |
| Leaders | 787; 979 | 56,000; 56,000 | 524; 617 | 1.1; 0.9 | 0; 0 |
| Slow servers | 493; 480 | 41,756; 65,302 | 372; 331 | 0.6; 0.5 | 0; 0 |
| Slow relays | 379; 402 | 24,074; 34,930 | 245; 262 | 0.9; 0.4 | 0; 1 |

No run lost a record or gave a wrong answer. The two violations are findings 5 and 8. The leaders scenario had
15 and then 6 runs of two or more crashed leaders. In the second run's overloads, 195,629 sends were refused and
4,184 ended `unknown` and resolved as saved. The lab's refusals all came before a record was built, so only the
periods scenario exercises a refusal after a record has left.

#### Findings

| # | Found by | Finding |
|---|---|---|
| 5 | The record | Two of 7 servers resumed after an 8 s pause and reported `active`, and 0.1 s later two others were killed. Nothing was saved for 4.1 s. The resumed replicas had the latest block within 0.5 s, but their engines worked through every missed view in order, with journal syncs in each. With 15 ms added to each fsync, the same faults delay a send by 4.4 to 5.0 s, in the build before these changes too; on an idle disk, by 0.9 to 1.4 s. de4b095 replaces an engine that is more than 8 views behind the committed state, and the send then takes 1.5 to 1.8 s with the slow fsync. That experiment is the evidence for the fix, since the scenario hits the case only on a busy disk. |
| 6 | Reading | Servers admitted a record up to 3 s before it became valid. About 2,700 unpaid calls could then look like a backlog at most gateways, and make every relay limit sends for a few seconds in every 30. Not reproduced. 45179e1 refuses such records. |
| 7 | The record | Refusing costs a relay CPU time. With the relays on a quarter of a core, the lab got no receipt for 49 s and 48 s, though its generator fell behind too. The recorded clients, which have their own connections, still saved 165 of 199 and 173 of 210 sends. No promise is broken, but far beyond a relay's CPU capacity admission control is not shown to preserve goodput. |
| 8 | The record | Open. With those relays, and f + 1 servers killed for a part of the time, one fetch ended fresh and correct after 31.3 s. The rule allows every command 30 s; the interface promises that only when no quorum answers. The rule was not changed and the run not repeated. By reading, a fetch has no overall deadline without `--time-budget-s`: it waits up to 18 s for admission, and then up to 24 s for each page. So overload without a quorum could also take more than 30 s. |

Reading found nothing else that could lose or duplicate a record, sign twice or link calls. A client's late timer
now lengthens its hedging delays. Decryption runs on other threads, so it can affect that only through contention
for a core, as it could affect any timing before; the audit does not run on a starved core.

#### Changed tests

| Change | Verdict |
|---|---|
| `qcf-lab check` takes entries instead of a file | No rule changed |
| A dump waits for the final height on disk | As strict: it is the height that was already required, and a test now asserts it |
| The skipped view must be the liar's; a ramp step also bounds the whole send; one more kind of lie in the client's tests | Stricter |
| Two hosts became three, with sends 400 ms apart instead of 100 | Every assertion remains, with two more. The kill moved to the first trace, so this test no longer applied a fault to a reused cluster; the second trace has its kill again since. |
| The backoff, quota and expiring-map tests moved with their code | As strict |

#### Privacy audit

`qcf-lab audit` ran once on each build, and passed. On de4b095 the ten questions with 10,000 pairs had an AUC of
0.492 to 0.510 (limit 0.52), and whole registrations 0.491 with 1,000 pairs (limit 0.563). Every control scored
0.99 or more, and the scan of disks and logs found nothing. The audit does not overload its relay.

### After the change to the registration pool

The unchanged check ran once more on 47f5b5d, the last change to the product, with no violation in any of the nine scenarios. The audit passed, with AUCs of 0.496 to 0.506, and 0.536 ± 0.036 for a whole registration on 1,000 pairs. That is near two standard errors, so the question was measured again on 6,000 pairs: 0.498 ± 0.015.
