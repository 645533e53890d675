# Measuring privacy

The sections on sends and cover describe sends straight to the servers. Mixes replaced those; see [sending.md](sending.md) and [mix-process.md](mix-process.md).

The design says what each party must not learn. `qcf-lab audit` tries to learn it. All runs were on a
shared 32-core machine, in the dev profile.

## Method

**Where to record.** A tap in 13 servers would need each request matched to its trial afterwards, and
would blur the times by the relay's delay. A tap between the client and its transport sees a superset of
what servers, relay and source see, so that was chosen. It does not see peer messages, which hold only
records and nonce roots. The cluster has 4 servers, as the 100,000 operations of one audit would not fit
in minutes at 40.

**The distinguisher** is one learner for all questions, so that nobody picks the statistic that passes.
On a synthetic shift whose best AUC is 0.539, it is within its confidence interval of that (unit test).

**Whole registrations** default to 1,000 pairs. One run of 10,000 pairs gave 0.502 and took 211 s.

## The leak: a send's two calls told requests from cover

A request is encrypted and synced to the outbox between its checkpoint and its submission. Cover is not.

| Variant | Pairs | Request or cover | Reply or cover |
|---|---|---|---|
| As built | 2,000 | 0.821 | 0.813 |
| Both submit 100 ms after the checkpoint | 10,000 | 0.536 | 0.541 |
| Plus an exponential delay with a mean of 100 ms | 10,000 | 0.513 | 0.537 |
| The same; the harness pauses at random before each send | 10,000, twice | 0.506, 0.502 | 0.529, 0.529 |
| The same, with only replies and cover in the run | 10,000 | | 0.506 |
| The pause moved to just before the first call | 10,000 | 0.502 | 0.503 |

The first guess at the remainder was that preparation overran the fixed delay. Ranking single features
showed that for replies the strongest was the latency of the *checkpoint* call, before any record exists.
Its latency depends on the phase of the block cycle. The simulated phones share a processor that is
busiest after each block, and a reply alone waits for a thread (to read its ticket) before its first
call. So its calls left at a biased phase, which is an artifact of the harness. Pausing after that
wait, instead of before it, removed the difference (one run).
The fixed delay was not measured again with the corrected harness, so the gain of the random delay by
itself is uncertain. It stays because it also blurs a slow phone and a distant one.

Making cover do the same work was set aside: a server's pairing and disk are not a phone's. Still open:
a phone's round trip to the relay is longer than a server's, and one machine cannot measure that.

Matching a send's nonce to its submission by time gives a server nothing else: the nonce is new for each
call and names no mailbox.

## A missed goal: cursors link fetches

Two cursors in one block of 32 records are indistinguishable, but the block is visible. Against a random
other fetch from the same four hours, the AUC is 0.87 on an idle mailbox and 0.99 at the peak's median,
where the goal was the timing bound. Among all candidates, the previous fetch is named 0.4% and 8% of the
time (11% and 71% with exact cursors), and 96% in the busiest mailbox.

Any cursor has this leak. A block of 256 records would give about 8 times the candidates, for 42 kB more in
the mean fetch, against a budget of 16 kB. The alignment stays, the docs state the limit, and the audit
prints it without failing on it.

## Cover

Thirteen servers subtract their own cover, which leaves 20.25 of 30 records an hour. The advantage for one
extra request is then 0.089 in an hour and 0.018 in a day, just inside 0.1 and 0.02. A rate under 25
would miss the second.

## The desk mailbox

Listing the 100 busiest reporters cut the neighbours' p99 download for a peak hour from 1.6 MB to 0.47 MB,
the largest from 31 MB to under 0.8 MB, and the best guess of the reporter from 80% to 38%. The median did
not move, and each desk downloads 161 MB. It stays off by default, because the list is public and only
operators can write it.

## Repeat after the last fixes

`qcf-lab audit` ran once with its default pair counts on the release build of 9ce1470, concurrently with the
promise check. It took under 150 s, found no leak beyond the known limits, and caught every control.

| Measurement | Result | Limit |
|---|---|---|
| Ten distinguishers, 10,000 pairs each | AUC 0.493 to 0.503 (± 0.011); controls at least 0.999 | 0.520 |
| Whole registrations, 1,000 pairs | AUC 0.495 (± 0.036); control 0.990 | 0.563 |
| Sizes for registered and unregistered addresses | Identical | Identical |
| Disks, logs, metrics and errors | No match for 140 patterns in 1.3 MB | No match |
| Record linked to its client at 1, 17, 100 and 500 sends/s (simulated) | 0.956, 0.570, 0.185, 0.045 | 0.976, 0.702, 0.286, 0.074 |
| Advantage for one extra request in an hour and in a day (simulated) | 0.089, 0.018 | 0.1, 0.02 |

Cursors still link fetches, with an AUC of 0.87 on an idle mailbox and 0.99 at the peak's median.

## False alarms of the end-to-end test

In 0.1 the test asked 11 questions of 50 pairs, with a limit of 0.783. The formula for the standard error is an upper
bound, 0.082, which gave up to 0.3% false alarms for the test. More pairs under the same limit would have
lowered that at two or three times the test's cost, so the null distribution was simulated first:

| Uniform features | Trials | Standard deviation | Highest AUC | Alarms |
|---|---|---|---|---|
| 1 | 200,000 | 0.057 | 0.76 | 0 |
| 20 | 40,000 | 0.062 | 0.74 | 0 |
| 200 | 10,000 | 0.062 | 0.76 | 0 |

The limit is 4.5 real standard deviations, which is about 3 false alarms in 100,000 runs of the test by the normal
approximation, if trials are independent. A unit test pins that distance.

## The tap at TCP, and crafted records

The audit of 0.1 passed while a provider could tell who holds an address: after 1,000 forged notices, the key
holder's `qcf fetch` closed its connection at 491 ms and a neighbor's at 136 ms. Three things hid that. The tap sat
above the transport, where no close shows. The audit's clients shared connections in one process, and the leak was the
end of a process. And one probe cost the holder too little to see.

Each recorded operation now has its own connection through a forwarding tap, and a twelfth question runs the real
command after crafted records. Its control is the same recording with each close moved to the process's exit.

| Client | Machine | Pairs | Records | AUC | Control |
|---|---|---|---|---|---|
| Before the fix | 32 cores at load 45 | 50 | 600 | 0.813, a leak | 0.819 |
| After it | 8 idle cores | 300 | 1,000 | 0.497 | 0.997 |
| After it | 2 idle cores, 4 decryption threads | 100 | 600 | 0.535 | 0.992 |

A wrong guess: that the holder's busy cores would delay her last bytes enough to show, above all on 2 cores. At these
sample sizes they did not. A real phone was not measured.

A limit of 0.783 let the test pass any leak that is right in fewer than three of four pairs. It now takes 400 pairs
(limit 0.6), and 100 for the two costly questions (0.7). That takes 4.6 minutes on 2 cores.

## A leak that was the tap's own

The first full run with the link tap told requests and replies from cover, at an AUC of 0.62. Runs of 400 and 2,500 pairs had
shown nothing.

| Guess | Test | Result |
|---|---|---|
| Storing a request takes longer than the 100 ms that hide it, on a busy disk | Profiles on a tmpfs | 0.529, which seemed to confirm it |
| The same | Rank each feature by its own AUC | None above 0.513, the time before the submission included: wrong |
| | Rank by chi-square over the bins | 1,211 for the time from the last download to the close, whose quantiles agreed to 0.7 ms; 58 for the best feature of a question without a signal |

The difference was microseconds, around zero. Cover returns as soon as it has its receipt, so the audit already waited for
the connection's end, and each further event woke that thread. A real send first stores its outcome, which is quick only on a
tmpfs. With one wake-up after the last event, the rows are 0.506 and 0.500. The client did not change.

## Observers that act

P9's experiment gives each of up to 255 sources her own suspect in her own mailbox, so one slot of a second yields many trials. The figures are
in [privacy.md](../../docs/reference/privacy.md#a-watched-source). The rows that compared a send with a server's cover went, since the two no longer take one path.
Nothing now measures the timing of a notice against that cover.

A control without cover shows only that the count works. To see whether the other features do, one run had mixes that neither sort nor shuffle:

| Observer, about 50 pairs (± 0.2) | Advantage | Failed the audit |
|---|---|---|
| The link | 0.19 | No, and he sees no order |
| A lying entry | 0.60 | No: so few pairs need 0.66 |
| A lying exit | 0.77 | Yes |

The two full runs gave 0.153 and 0.144 for the link, 0.219 and 0.218 for the lying entry, and 0.193 and 0.205 for the lying exit. The entry's
mean is three standard errors above 0.195. In the second run the count alone gave all of it, so the place to look is that experiment's count, and not timing or order.

Writing the lying entry found a leak that no experiment shows. The exit sealed a receipt for each repeat of an envelope, once that record's group
was committed. With 500,000 repeats that takes seconds, so the time of the answers would have named her group. A repeat now gets no receipt.
That came from reading, and the attack was not run.

The model of relay timing gave 13 servers half of all records, but gossip shows each server all of them. With that, the chance of linking a record
to its client is close to its closed form. It now applies only to notices.

## The lying entry's excess

| Build | Pairs | Link (exact 0.140) | Entry (0.195) | Exit (0.195) |
|---|---|---|---|---|
| The unchanged experiment, before reservations | 15,000 | 0.140 | 0.194 | 0.199 |
| With reservations and a lying server | 14,000, twice | 0.146, 0.135 | 0.192, 0.193 | 0.186, 0.199 |

The 0.218 did not recur in 43,000 pairs, and the entry's mean cover was 3.98 to 4.01. Cover is drawn without any input from the batch, so we take it for chance.

## While the servers mix

The lying entry and exit went with the separate mixes. In their place is an observer who knows the permutations of f of a batch's f + 1 hops.

| Option | Decision |
|---|---|
| Let one real liar race for hops | Not taken. With 4 servers it authors a hop of only half of the batches, so the mean would flatter the system. |
| Export each hop's permutation to the lab | Not taken. The secret would leave the one call that it lives in. |
| Have every author but that of one hop keep the order of the rows | Taken. A known permutation and the identity tell an observer the same, and this gives him the most that the ledger allows in every batch. With every hop unpermuted it is the control. |

Rows are compared with cover under a key that the audit generates, since no hop changes a plaintext. The check of sizes now compares requests alone, because an
acceptance and a manifest grow with logs that all senders share. The classifier still gets the responses' sizes.

The one complete run had 50 pairs for each question, in a debug build at a load of 120 to 350. It found no leak and caught every control, and is too small to show
a goal of 0.15 or 0.52. It took 13 minutes. At that load the mixing threads, which have a niceness of 10, fell 150 s behind, and we raised their priority by hand to finish it.

### Rounds

That lag was not only the load. With 2,000 pairs and 127 sources, 165 batches waited with 1,435 envelopes among them, and the oldest was 179 s old. A slot's batch costs its whole cover however few send in it.
Sources that each kept their own pace spread over ever more slots, so a full audit could not have ended. They now send in rounds.

The gain is not measured. At a load of 150 to 200, a round of 255 sources still spread over about 30 slots and took about two minutes, and no run with more than 40 pairs has finished since.
