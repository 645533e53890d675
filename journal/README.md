# Journal

The journal records why qcf is built as it is: each problem, the options with their numbers, and what failed. Entries describe the code at the time of writing. [The manual](../README.md#documentation) describes the product as it is now. Every review and test run in the journal was a model's.

| Path | Holds |
|---|---|
| [`decisions/`](#decisions) | One file for each design decision |
| [`measurements/`](#measurements) | Benchmarks, reviews and other runs |
| [`bugs/`](#bugs) | One file for each bug |
| [`leads.md`](leads.md) | Suspicions that nobody has tried yet |

## Decisions

Up to release 0.3, sends passed through separate mix processes. Where a current entry mentions a mix, an entry, an exit or a pass, that part has been superseded by [server-mixing](decisions/server-mixing.md).

### Design and formats

| Entry | Subject | State |
|---|---|---|
| [design-family](decisions/design-family.md) | Why identity-based encryption over replicated mailboxes | Current |
| [record-format](decisions/record-format.md) | The record format | Current, but its replay filter and work are superseded by [fast-start](decisions/fast-start.md) and [server-mixing](decisions/server-mixing.md) |
| [mailbox-size](decisions/mailbox-size.md) | The size of a mailbox | Current, but its paged reads and cover are superseded by [read-stream](decisions/read-stream.md) and [server-mixing](decisions/server-mixing.md) |
| [hot-addresses](decisions/hot-addresses.md) | Hot addresses | Current |
| [note-compression](decisions/note-compression.md) | Compressing notes | Current |
| [notes-of-several-records](decisions/notes-of-several-records.md) | Notes of several records | Current |
| [header-version](decisions/header-version.md) | Changing the ledger's rules under stored blocks | Current |
| [wire-version](decisions/wire-version.md) | Reporting a version mismatch | Current |
| [flood-pricing](decisions/flood-pricing.md) | Pricing floods | Superseded by [passes](decisions/passes.md) |
| [protocol-2](decisions/protocol-2.md) | Protocol version 2: syncs, slots, prices and notices | Superseded by [designs-set-aside](decisions/designs-set-aside.md) |
| [designs-set-aside](decisions/designs-set-aside.md) | Why the first design of slots was dropped, and what else was set aside | Its separate mixes are superseded by [server-mixing](decisions/server-mixing.md) |
| [cheaper-reads](decisions/cheaper-reads.md) | Designs for cheaper reads that were set aside | Current |

### Mixing

| Entry | Subject | State |
|---|---|---|
| [server-mixing](decisions/server-mixing.md) | Mixing in the servers: where its state lives | Current |
| [mixing-proofs](decisions/mixing-proofs.md) | The cryptography of mixing | Current, but its shuffle is superseded by [mixing-speed](decisions/mixing-speed.md) |
| [mixing-speed](decisions/mixing-speed.md) | The speed of mixing | Current |
| [weak-quorum](decisions/weak-quorum.md) | A starved server's vote | Current |
| [argon2-library](decisions/argon2-library.md) | The library that computes the proof of work | Current |
| [mixing-throughput](decisions/mixing-throughput.md) | The rate that concurrent batches sustain, and servers that lag | Current |
| [mixing-beside-stalling-servers](decisions/mixing-beside-stalling-servers.md) | Mixing beside servers that stall | Current |
| [mixing-evidence](decisions/mixing-evidence.md) | Who sent an invalid proof, and auditing a live batch | Current |
| [mixing-handover](decisions/mixing-handover.md) | Mixing keys across a change of the roster | Current |
| [period-close](decisions/period-close.md) | A period's agreed close and retention | Current |
| [upgrade-to-server-mixing](decisions/upgrade-to-server-mixing.md) | Making server mixing the default, and upgrading to it | Current |
| [mix-process](decisions/mix-process.md) | The mix process | Superseded by [server-mixing](decisions/server-mixing.md) |
| [passes](decisions/passes.md) | Passes, slot changes and fixed quotas | Superseded by [server-mixing](decisions/server-mixing.md), except for its quotas and slot changes |

### Consensus and peers

| Entry | Subject | State |
|---|---|---|
| [consensus-engine](decisions/consensus-engine.md) | The consensus engine and how it is wired | Current, but its fence is superseded by [restore-fence](decisions/restore-fence.md) and [outage-recovery](decisions/outage-recovery.md) |
| [dissemination](decisions/dissemination.md) | How records reach the voters | Current, but its choice of records for a block is superseded by [passes](decisions/passes.md) |
| [vote-routing](decisions/vote-routing.md) | Who receives votes and certificates | Current |
| [leader-timing](decisions/leader-timing.md) | What a failed leader costs, and who is blamed | Current |
| [nonce-freshness](decisions/nonce-freshness.md) | Freshness by nonce | Current, and extended by [attested-freshness](decisions/attested-freshness.md) |
| [attested-freshness](decisions/attested-freshness.md) | Fresh reads without a leader | Current |
| [outage-recovery](decisions/outage-recovery.md) | From a restart of all servers to the first block | Current |
| [restore-fence](decisions/restore-fence.md) | Restored servers and damaged votes | Current, but its handling of damaged votes is superseded by [vote-journal](decisions/vote-journal.md) |
| [vote-journal](decisions/vote-journal.md) | The vote journal in pairs of copies | Current |
| [peer-admission](decisions/peer-admission.md) | What a faulty peer may cost | Current, but its refunds and allowances are superseded by [passes](decisions/passes.md) |
| [peer-connections](decisions/peer-connections.md) | Who manages the peer connections | Current |
| [bulk-pacing](decisions/bulk-pacing.md) | Keeping bulk data from delaying votes | Current |
| [engine-messages](decisions/engine-messages.md) | What the engine's messages and the peer connections may cost | Current, but its network library is superseded by [peer-connections](decisions/peer-connections.md) |
| [server-resources](decisions/server-resources.md) | A damaged vote journal, few descriptors, and floods of requests | Current, but its vote journal is superseded by [vote-journal](decisions/vote-journal.md) |

### Storage

| Entry | Subject | State |
|---|---|---|
| [mailbox-store](decisions/mailbox-store.md) | The mailbox store | Current |
| [state-transfer](decisions/state-transfer.md) | State transfer and repair | Current, and extended by [repair](decisions/repair.md) |
| [repair](decisions/repair.md) | Repairing damage | Current |
| [fast-start](decisions/fast-start.md) | A start that reads no record | Current |
| [durable-file](decisions/durable-file.md) | One type for checksummed files | Current |

### Keys and operations

| Entry | Subject | State |
|---|---|---|
| [ceremony](decisions/ceremony.md) | A key ceremony without a coordinator | Current, but its reshare is superseded by [master-reshare](decisions/master-reshare.md) |
| [master-reshare](decisions/master-reshare.md) | A reshare of the master key that 13 servers cannot stall | Current |
| [handover-readiness](decisions/handover-readiness.md) | A handover needs recent statements from the new roster | Current |
| [relay-changes](decisions/relay-changes.md) | Replacing a relay by a change | Current |
| [status-probes](decisions/status-probes.md) | What `qcf status` probes | Current |
| [process-supervision](decisions/process-supervision.md) | Supervising the local cluster's processes | Current |

### Registration

| Entry | Subject | State |
|---|---|---|
| [registration](decisions/registration.md) | Registration: one claim, a notice that cannot be hidden, and mail that cannot be replayed | Current, but its notice is superseded by [devices](decisions/devices.md) |
| [registration-admission](decisions/registration-admission.md) | Refusing the same registrations at every server | Current |
| [devices](decisions/devices.md) | Notices that last as long as their keys | Current |
| [revocation](decisions/revocation.md) | Revocation | Current |
| [revocation-delegation](decisions/revocation-delegation.md) | Resuming a revocation without trusting the disk | Current |
| [mail-proofs](decisions/mail-proofs.md) | Mail: code format, one-email proof rules and libraries | Current |
| [proof-email-path](decisions/proof-email-path.md) | The proof email stays on the client's path | Current |

### Transport

| Entry | Subject | State |
|---|---|---|
| [transport](decisions/transport.md) | The channel between clients, relays and gateways | Partly superseded by [stream-transport](decisions/stream-transport.md) and [ordinary-https](decisions/ordinary-https.md) |
| [stream-transport](decisions/stream-transport.md) | Carrying a read as one stream | Current |
| [ordinary-https](decisions/ordinary-https.md) | Ordinary HTTPS between clients and relays | Current |
| [gateway-keys](decisions/gateway-keys.md) | Distributing gateway keys | Current |
| [epoch-links](decisions/epoch-links.md) | Old network files, and relays that hide servers | Current |
| [dialing](decisions/dialing.md) | Name lookups, dialing and failing proxies | Current, but its dial loop is superseded by [dial-state-machine](decisions/dial-state-machine.md) |
| [dial-state-machine](decisions/dial-state-machine.md) | Dialing as a state machine | Current |
| [slow-links](decisions/slow-links.md) | Timeouts that follow the link | Current |
| [slow-phone](decisions/slow-phone.md) | Keeping the slow phone's link full | Current |
| [overload](decisions/overload.md) | Overload | Current, but its refusal of reads is superseded by [read-queue](decisions/read-queue.md) |
| [read-queue](decisions/read-queue.md) | A queue for reads, and a relay past its CPU capacity | Current |
| [deferred-syncs](decisions/deferred-syncs.md) | Deferring background syncs | Current |

### Reading

| Entry | Subject | State |
|---|---|---|
| [read-stream](decisions/read-stream.md) | One stream in place of pages | Current |
| [fetch-hedging](decisions/fetch-hedging.md) | Hedging in the client | Superseded by [read-stream](decisions/read-stream.md), except for its hedged calls |
| [fetch-pipeline](decisions/fetch-pipeline.md) | The device's side of a fetch | Current |
| [completeness](decisions/completeness.md) | What `fresh` means for a profile | Current, but its rounds are superseded by [which-mailboxes](decisions/which-mailboxes.md) |
| [subscription-starts](decisions/subscription-starts.md) | Where a subscription starts | Current |
| [which-mailboxes](decisions/which-mailboxes.md) | Which mailboxes a fetch reads | Current, and extended by [one-sync-shape](decisions/one-sync-shape.md) |
| [one-sync-shape](decisions/one-sync-shape.md) | One shape for a sync | Current, but its answer and hold are superseded by [scheduled-upload](decisions/scheduled-upload.md) |
| [scheduled-upload](decisions/scheduled-upload.md) | An upload that names its own times | Current |
| [upload-costs](decisions/upload-costs.md) | What the uploads of a storm cost servers and relays | Current |
| [spool-bound](decisions/spool-bound.md) | Bounding the spool without showing what decrypts | Current, but its spooling of every page is superseded by [fetch-pipeline](decisions/fetch-pipeline.md) |

### Sending

| Entry | Subject | State |
|---|---|---|
| [sending-through-servers](decisions/sending-through-servers.md) | The sender's side of mixing by the servers | Current |
| [done-at-accepted](decisions/done-at-accepted.md) | A source is done at Accepted | Current |
| [sending](decisions/sending.md) | The sender's side of the mixes | Superseded by [sending-through-servers](decisions/sending-through-servers.md) |
| [replies](decisions/replies.md) | Replies | Current, but its search for the first position is superseded by [read-stream](decisions/read-stream.md) |
| [codenames](decisions/codenames.md) | Threads and codenames | Current |
| [drafts](decisions/drafts.md) | Drafts: never losing or doubling a note | Current, and extended by [draft-rules](decisions/draft-rules.md) |
| [draft-rules](decisions/draft-rules.md) | The rules between editors of a draft | Current |

### Profiles and apps

| Entry | Subject | State |
|---|---|---|
| [profile-storage](decisions/profile-storage.md) | Profile storage, and why pages are spooled | Partly superseded by [fetch-pipeline](decisions/fetch-pipeline.md) and [locked-profiles](decisions/locked-profiles.md) |
| [locked-profiles](decisions/locked-profiles.md) | What a locked profile shows | Current |
| [queue-state](decisions/queue-state.md) | One owner for the state of a queued note | Current |
| [one-sender-for-a-text](decisions/one-sender-for-a-text.md) | A direct send of a text that is queued | Current |
| [profile-locks](decisions/profile-locks.md) | A profile's locks lose no note and overrun no budget | Current |
| [apps](decisions/apps.md) | Bindings and the local page | Current |

### Code and tests

| Entry | Subject | State |
|---|---|---|
| [crate-layout](decisions/crate-layout.md) | Crates and the replica's modules | Current |
| [replica-components](decisions/replica-components.md) | The replica as components | Current |
| [build-profile](decisions/build-profile.md) | The profile that tests are built with | Current |
| [simulation](decisions/simulation.md) | The seeded simulation | Current |
| [simulated-costs](decisions/simulated-costs.md) | Costs of work, and Byzantine servers, in the simulation | Current |
| [real-clients-in-the-simulation](decisions/real-clients-in-the-simulation.md) | Real clients in the simulation | Current |
| [store-fault-tests](decisions/store-fault-tests.md) | Testing the store's syncs | Current |
| [fuzzing](decisions/fuzzing.md) | Fuzzing the decoders | Current |
| [independent-verifier](decisions/independent-verifier.md) | A verifier from the documentation | Current |
| [lab](decisions/lab.md) | The lab's replay | Current, but its sends and main figure are superseded by [lab-server-mixing](decisions/lab-server-mixing.md) and [reference-phone](decisions/reference-phone.md) |
| [lab-server-mixing](decisions/lab-server-mixing.md) | The lab while the servers mix | Current |
| [lab-harder-target](decisions/lab-harder-target.md) | Modelling the harder target in the lab | Current |
| [reference-phone](decisions/reference-phone.md) | Timing what a phone's user gets | Current |
| [history-checker](decisions/history-checker.md) | The history checker and the Byzantine modes | Current, but its allowances and paged reads are superseded by [passes](decisions/passes.md) and [read-stream](decisions/read-stream.md) |
| [hostile-modes](decisions/hostile-modes.md) | The hostile modes, and a checker that fails them | Current |
| [privacy-audit](decisions/privacy-audit.md) | Measuring privacy | Current, but its sends and cover are superseded by [server-mixing](decisions/server-mixing.md) |
| [promise-check](decisions/promise-check.md) | The independent promise check | Current, but its excuses for the separate mixes are superseded by [promise-check-p10](decisions/promise-check-p10.md) |
| [promise-check-p10](decisions/promise-check-p10.md) | Checking P10 from outside | Current |

## Measurements

The current figures are in [docs/performance.md](../docs/performance.md).

| Entry | Subject |
|---|---|
| [baseline](measurements/baseline.md) | The baseline, and first use through the CLI |
| [checked-leads](measurements/checked-leads.md) | Checked leads |
| [contradictions](measurements/contradictions.md) | 29 contradictions in the documents, and how each was settled |
| [earlier-privacy-runs](measurements/earlier-privacy-runs.md) | Earlier privacy runs |
| [growth](measurements/growth.md) | Ten times the backlog |
| [handover](measurements/handover.md) | Replacing 13 of 40 servers under sends |
| [master-reshare-review](measurements/master-reshare-review.md) | A review of the master key's reshare and of the evidence |
| [measurements-with-separate-mixes](measurements/measurements-with-separate-mixes.md) | Measurements of releases 0.2 and 0.3 |
| [mixing-audit](measurements/mixing-audit.md) | A model's review of the mixing proofs, and a second implementation |
| [mixing-first-version](measurements/mixing-first-version.md) | Mixing by the servers: the first version |
| [mixing-reshare-review](measurements/mixing-reshare-review.md) | A model's review of reshares, turns, periods and the sender's side |
| [mixing-speed-review](measurements/mixing-speed-review.md) | A review of Groth's shuffle, prepared hops, endorsed blocks and the changed tests |
| [mutation-testing](measurements/mutation-testing.md) | Mutation testing of voting and verification |
| [promises-0.4](measurements/promises-0.4.md) | The promises of 0.4, compared with those of 0.3, and their check on 40 servers |
| [rank-1-limits](measurements/rank-1-limits.md) | Why eight stated limits of privacy stay |
| [release](measurements/release.md) | What release 0.2 was run on |
| [restored-tests](measurements/restored-tests.md) | What became of each weakened, ignored or deleted test |
| [review-revocation-and-desks](measurements/review-revocation-and-desks.md) | A model's review of revocation and of listings within a period |
| [storm](measurements/storm.md) | Following the storm's bottleneck |
| [sync-review](measurements/sync-review.md) | A review of the queue, the shape of a sync, deferred syncs and unlocked reads |
| [upgrade-and-seizure-0.4](measurements/upgrade-and-seizure-0.4.md) | The upgrade from 0.3, the runbook for a seized server, and the scripts of earlier bugs |
| [write-path](measurements/write-path.md) | A weak quorum, registrations and sustained sends at full size |
| [where-the-time-goes](measurements/where-the-time-goes.md) | Where the time goes at full size |

## Bugs

Each bug is the file `bugs/STATE/COMPONENT/ID.md`, which says how it showed, its cause, its fix and its test. An id's prefix names the test run that found the bug, and says nothing about the component. To find a bug by its id, run `ls journal/bugs/*/*/ID.md`.

`STATE` is `open` while a test is expected to fail for the bug or for a part of it, and `fixed` otherwise. A fixed bug's file may still name a limit of its fix.

| Component | Covers |
|---|---|
| `client` | The client library, the profile, the command line and the bindings |
| `page` | The local page of `qcf ui` |
| `mail` | Registration, challenge mails, one-email proofs and the mail connectors |
| `revocation` | The revocation of devices |
| `transport` | Relays, proxies, connections and slow links |
| `server` | Consensus, the vote journal, storage and recovery |
| `mixing` | Mixing by the servers, and its keys |
| `separate-mixes` | The mix processes of releases 0.2 and 0.3, which no longer exist |
| `operations` | Ceremonies, changes, upgrades and the operators' tools |
| `testing` | Tests, the lab, the checkers and the verifier |
