//! Checks the tables of `docs/reference/peer-messages.md` against the code: every kind of message has a row,
//! and the costliest message that a peer can build of that kind costs what the row says.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use borsh::BorshDeserialize;
use bytes::Bytes;
use qcf_consensus::{Channel, EngineEvent};
use qcf_crypto::{ed25519::Signature, meter::Meter};
use qcf_protocol::{
    Address, Block, Body, Change, Checkpoint, CompactTransition, Config, Digest, Header, Layout,
    LogId, Nonce, Page, PageRequest, Parameters, RecordGroup, ServerIndex, Submission,
    attestation::Statement,
    change::readiness::{MemberState, Readiness},
    codec,
    constants::{
        MAX_BLOCK_RECORD_COUNT, MAX_CHANGE_SIZE, MAX_GROUP_RECORD_COUNT, MAX_MAILBOX_BITS,
    },
    mixing::{
        BatchId, Envelope, EnvelopeSubmission, HopId, MAX_BLOCK_TRANSACTION_COUNT,
        MAX_BLOCK_TRANSACTIONS_SIZE, Transaction,
    },
};
use qcf_store::{ExtentId, MAX_COPY_SIZE};
use tokio::sync::{mpsc, oneshot};

use super::{Cost, Harness};
use crate::{
    ledger::Executed,
    replica::{
        MessageKind, WorkClass, consensus::assembler::create_compact_block, mixing::MixerInput,
        peers::messages::*, testing::Fixture,
    },
};

const DOCUMENT: &str = include_str!("../../../../../docs/reference/peer-messages.md");
const SERVER_COUNT: usize = 40;
/// The log that the committed blocks fill.
const LOG: LogId = LogId { period: 2, mailbox: 0 };

struct Scenario<'a> {
    harness: &'a mut Harness,
    committed: Arc<Executed>,
    /// The servers that lead none of the next views. Each sends one message, with a full budget.
    senders: Vec<ServerIndex>,
    next_view: u64,
}

#[test]
fn each_kind_of_message_costs_at_most_what_the_documentation_lists() {
    let parameters = Fixture::create_parameters(MAX_MAILBOX_BITS);
    let mut fixture = Fixture::with_parameters(SERVER_COUNT, parameters);
    // Three periods of the most mailboxes are the largest state.
    fixture.advance_time(2 * 3_600_000);
    Harness::run(fixture, async |harness| {
        let committed = commit_largest_blocks(harness).await;
        // The engine has replayed its journal by its first timeout, and signs attestations after it.
        commonware_runtime::Clock::sleep(&harness.replica.context, Duration::from_millis(450))
            .await;
        let leaders: Vec<_> = (3..12).map(|view| harness.get_leader(view)).collect();
        let senders = (1..SERVER_COUNT as u16).filter(|index| !leaders.contains(index)).collect();
        let mut scenario = Scenario { harness, committed, senders, next_view: 3 };

        let mut errors = Vec::new();
        for (name, kind) in list_message_kinds() {
            let Some(cost) = scenario.measure_worst_message(kind).await else { continue };
            let class = kind.get_work_class().map(|class| format!("`{class:?}`"));
            let expected = [kind.get_size_limit().div_ceil(1024).to_string(), class.unwrap()];
            let row = find_row(&name);
            let is_listed = row.get(..2) == Some(&expected)
                && is_tight_bound(&row[2], cost.on_loop)
                && is_tight_bound(&row[3], cost.on_workers);
            if !is_listed {
                errors.push(format!("{name}: {row:?}; expected {expected:?} and {cost:?}"));
            }
        }
        assert!(errors.is_empty(), "{errors:#?}");
    });
}

/// The row of this response has the far higher cost of addresses, which would hide a rise of this one.
#[test]
fn a_response_with_the_most_transactions_costs_at_most_2_ms() {
    Harness::run(Fixture::new(SERVER_COUNT), async |harness| {
        let indexes = (0..MAX_BLOCK_TRANSACTION_COUNT as u32).collect();
        let id = harness.send_query(1, Query::Payloads { digest: Digest([1; 32]), indexes });
        let body = Body { transactions: create_largest_transactions(), ..Body::default() };
        let response = RecoveryMessage::Response(id, Some(QueryResponse::Payloads(Box::new(body))));
        let cost = harness.receive_message(1, Channel::Recovery, encode_message(&response)).await;
        assert!(is_tight_bound("2", cost.on_loop) && cost.on_workers.is_zero(), "{cost:?}");
    });
}

/// An expected failure: see journal/bugs/open/server/decode-1.md.
#[test]
#[should_panic(expected = "the event loop has decoded addresses")]
fn gossiped_transactions_cost_at_most_what_the_documentation_lists() {
    Harness::run(Fixture::new(SERVER_COUNT), async |harness| {
        let transactions =
            create_costly_transactions(&harness.fixture, MAX_PENDING_TRANSACTIONS_SIZE);
        let bytes = encode_message(&PendingMessage { transactions, ..Default::default() });
        let cost = harness.receive_message(1, Channel::Pending, bytes).await.on_loop;
        println!("{cost:?}");
        let listed = Duration::from_millis(find_row("PendingRecords")[2].parse().unwrap());
        assert!(cost <= listed, "the event loop has decoded addresses for {cost:?}");
    });
}

#[test]
fn each_class_has_the_limits_that_the_documentation_lists() {
    for class in WorkClass::ALL {
        let limits = class.get_limits();
        let format_ms = |duration: Duration| (duration.as_secs_f64() * 1000.0).to_string();
        let [rate, burst] = limits.burst.map_or(["none".into(), "none".into()], |burst| {
            [format_ms(limits.cpu_time_per_s), format_ms(burst)]
        });
        let expected = [
            limits.worker_count.to_string(),
            rate,
            burst,
            limits.max_item_count.to_string(),
            (limits.max_size / 1024).to_string(),
        ];
        assert_eq!(find_row(&format!("{class:?}")), expected, "{class:?}");
    }
}

#[test]
fn the_largest_message_of_each_kind_fits_its_class() {
    for (name, kind) in list_message_kinds() {
        let max_size =
            kind.get_work_class().map_or(usize::MAX, |class| class.get_limits().max_size);
        assert!(kind.get_size_limit() <= max_size, "{name}");
    }
}

/// Commits a change of the largest size, and then blocks that fill a response. Returns the last.
async fn commit_largest_blocks(harness: &mut Harness) -> Arc<Executed> {
    // A transition's copy allocates each desk.
    let create_desk = |index| Address::parse(&format!("{index:04x}@b.c")).unwrap();
    let desks = (0..(MAX_CHANGE_SIZE - 3000) / 12).map(create_desk).collect();
    let mut parameters = harness.fixture.get_parameters();
    parameters.layouts.push(Layout { first_period: 9, mailbox_bits: MAX_MAILBOX_BITS, desks });
    let mut executed = harness.fixture.build_last_block(parameters);
    harness.commit_block(&executed).await;
    harness.replica.fence.lift_for_new_epoch();
    harness.replica.reconcile_engine();
    harness.fixture.epoch = harness.fixture.create_next_epoch(&executed);
    for (view, record_count) in [(1, 6500), (2, MAX_BLOCK_RECORD_COUNT)] {
        let mut submissions = harness.fixture.create_submissions(record_count);
        submissions.iter_mut().for_each(|submission| submission.log = LOG);
        executed = harness.fixture.build_block(&executed.ledger, view, submissions);
        harness.commit_block(&executed).await;
    }
    executed
}

/// Returns parameters with about `size` bytes of addresses.
fn create_costly_parameters(fixture: &Fixture, size: usize) -> Parameters {
    let address = Address::parse(&format!("{}@b.c", "é".repeat(32))).unwrap();
    let intake_addresses = vec![address.clone(); size / codec::encode(&address).len()];
    Parameters { intake_addresses, ..fixture.test.network.get_genesis().config.parameters.clone() }
}

/// Returns the most transactions of a block, which nearly fill it. None is valid.
fn create_largest_transactions() -> Vec<Arc<Transaction>> {
    let envelope = Envelope::deserialize(&mut &[0; 512][..]).unwrap();
    let create_submission =
        |beacon_number| EnvelopeSubmission { beacon_number, envelopes: vec![envelope.clone(); 3] };
    let submissions = (0..MAX_BLOCK_TRANSACTION_COUNT as u32).map(create_submission);
    submissions.map(|submission| Arc::new(Transaction::Envelopes(submission))).collect()
}

/// Returns requests for handovers, whose addresses nearly fill `size` bytes.
fn create_costly_transactions(fixture: &Fixture, size: usize) -> Vec<Arc<Transaction>> {
    let parameters = create_costly_parameters(fixture, MAX_CHANGE_SIZE - 3000);
    let create_change = |index| fixture.create_change(parameters.clone(), Some(u64::MAX - index));
    let changes = (0..(size / MAX_CHANGE_SIZE) as u64).map(create_change);
    changes.map(|change| Arc::new(Transaction::Handover(change))).collect()
}

/// Finds the kinds by trying the tag bytes, so that a new one cannot be left out.
fn list_message_kinds() -> BTreeMap<String, MessageKind> {
    // Where a second tag can be: after the first, after a query id, or after an empty header.
    const TAG_OFFSETS: [usize; 3] = [1, 9, 198];
    let mut kinds = BTreeMap::new();
    for (channel, offset) in
        Channel::ALL.into_iter().flat_map(|channel| TAG_OFFSETS.map(|offset| (channel, offset)))
    {
        for tags in 0..1 << 12 {
            let mut bytes = [0; 256];
            [bytes[0], bytes[offset], bytes[offset + 1]] =
                [0, 4, 8].map(|shift| (tags >> shift & 15) as u8);
            kinds.extend(
                MessageKind::read(channel, &bytes).map(|(kind, _)| (format!("{kind:?}"), kind)),
            );
        }
    }
    assert!(kinds.contains_key("CompactProposalWithChange"), "TAG_OFFSETS is out of date");
    kinds
}

/// Returns the cells after `name`, in the table row that starts with it.
fn find_row(name: &str) -> Vec<String> {
    let cells = DOCUMENT.lines().find_map(|line| line.strip_prefix(&format!("| `{name}` |")));
    let cells = cells.unwrap_or_default().split_terminator('|');
    cells.map(|cell| cell.trim().replace(',', "")).collect()
}

/// Returns whether `listed_ms` is at least `cost`, and not much more.
fn is_tight_bound(listed_ms: &str, cost: Duration) -> bool {
    let cost_ms = cost.as_secs_f64() * 1000.0;
    listed_ms
        .parse()
        .is_ok_and(|listed_ms: f64| (cost_ms..=1.5 * cost_ms + 0.1).contains(&listed_ms))
}

impl Scenario<'_> {
    /// Returns `None` for the engine's messages, whose costs `qcf-consensus` tests.
    async fn measure_worst_message(&mut self, kind: MessageKind) -> Option<Cost> {
        let mut peer = self.senders.pop().unwrap();
        // The engine's request for a verdict stays open while this lives.
        let mut _verdict = None;
        let (channel, bytes) = match kind {
            MessageKind::Engine => return None,
            MessageKind::CompactProposal
            | MessageKind::CompactProposalWithChange
            | MessageKind::WholeProposal => {
                let (leader, message, verdict) = self.create_proposal(kind);
                self.senders.push(peer);
                (peer, _verdict) = (leader, Some(verdict));
                (Channel::Proposals, encode_message(&message))
            }
            MessageKind::PendingRecords => {
                // Its sender's budget ends the verification; the rest waits.
                let submissions = self.create_submissions(MAX_PENDING_RECORD_COUNT);
                let groups = self.create_groups(MAX_PENDING_GROUP_COUNT * MAX_GROUP_RECORD_COUNT);
                (
                    Channel::Pending,
                    encode_message(&PendingMessage { submissions, groups, ..Default::default() }),
                )
            }
            MessageKind::PendingChange => {
                let change = Some(self.create_costly_change());
                (Channel::Pending, encode_message(&PendingMessage { change, ..Default::default() }))
            }
            MessageKind::EpochEnd => {
                let message = RecoveryMessage::EpochEnd(Box::new(self.forge_checkpoint()));
                (Channel::Recovery, encode_message(&message))
            }
            MessageKind::Readiness => {
                let state = MemberState::Ready { time_ms: 0, run_nonce: Nonce([0; 32]) };
                let readiness = Readiness { state, signature: Signature([0; 64]) };
                let message = RecoveryMessage::Readiness(Digest([0; 32]), readiness);
                (Channel::Recovery, encode_message(&message))
            }
            MessageKind::Query(QueryKind::Blob) => {
                return Some(self.measure_part_query(peer).await);
            }
            MessageKind::Query(kind) => (
                Channel::Recovery,
                encode_message(&RecoveryMessage::Query(0, self.create_query(kind))),
            ),
            MessageKind::Response(kind) => {
                let (query, response) = self.create_response(kind);
                let id = self.harness.send_query(peer, query);
                (Channel::Recovery, encode_message(&RecoveryMessage::Response(id, Some(response))))
            }
            MessageKind::Refusal => {
                let id = self.harness.send_query(peer, Query::Summary);
                (Channel::Recovery, encode_message(&RecoveryMessage::Response(id, None)))
            }
        };
        Some(self.measure_message(kind, peer, channel, bytes).await)
    }

    /// Includes the mixer's answer with a whole part.
    async fn measure_part_query(&mut self, peer: ServerIndex) -> Cost {
        let (digest, part) = (self.committed.ledger.digest, vec![1; BLOB_PART_SIZE]);
        let _blob = self.harness.replica.handle.blobs.offer_blob(digest, part.clone().into());
        let (inputs, mut receiver) = mpsc::channel(1);
        let mixer_inputs = std::mem::replace(&mut self.harness.replica.mixer_inputs, inputs);
        let bytes = encode_message(&RecoveryMessage::Query(0, self.create_query(QueryKind::Blob)));
        let kind = MessageKind::Query(QueryKind::Blob);
        let cost = self.measure_message(kind, peer, Channel::Recovery, bytes).await;
        self.harness.replica.mixer_inputs = mixer_inputs;
        let Ok(MixerInput::Part(query)) = receiver.try_recv() else {
            panic!("the mixer got no query")
        };
        self.harness.sender.messages.lock().clear();
        let (queries, meter) = (self.harness.start_part_server(), Meter::start());
        queries.try_send(query).ok().unwrap();
        let responses = self.harness.wait_for_parts(1).await;
        let on_workers = cost.on_workers + meter.get_cost();
        assert!(responses[0].2 == Some(Some(part)), "the response lacks the part");
        Cost { on_workers, ..cost }
    }

    /// Also prints the real time, which shows whether the prices of the meter still hold.
    async fn measure_message(
        &mut self,
        kind: MessageKind,
        peer: ServerIndex,
        channel: Channel,
        bytes: Bytes,
    ) -> Cost {
        assert_eq!(MessageKind::read(channel, &bytes[1..]).map(|(kind, _)| kind), Some(kind));
        let (size, start) = (bytes.len(), Instant::now());
        let cost = self.harness.receive_message(peer, channel, bytes).await;
        println!("{kind:?}: {size} bytes, {cost:.2?}, real time {:.2?}", start.elapsed());
        assert_eq!(
            self.harness.replica.admission.get_dropped_message_count(),
            0,
            "{kind:?} was not admitted"
        );
        cost
    }

    /// Returns paid records, each for another mailbox.
    fn create_submissions(&mut self, count: usize) -> Vec<Submission> {
        let mut submissions = self.harness.fixture.create_submissions(count);
        for (submission, index) in submissions.iter_mut().zip(0..) {
            submission.log = LogId { mailbox: 4 * index, ..LOG };
        }
        submissions
    }

    /// Returns groups of the slot that ended last, each record for another mailbox.
    fn create_groups(&mut self, record_count: usize) -> Vec<Arc<RecordGroup>> {
        self.harness.fixture.time.wall_ms -= 1000;
        let submissions = self.create_submissions(record_count);
        let fixture = &mut self.harness.fixture;
        let slot = fixture.epoch.network.get_slot_at(fixture.time.wall_ms).unwrap();
        fixture.time.wall_ms += 1000;
        let records = submissions.iter().map(|submission| (submission.log, submission.record));
        fixture.sign_groups(slot.number, &Vec::from_iter(records))
    }

    /// Returns a change of the largest size, whose last approval is forged.
    fn create_costly_change(&self) -> Box<Change> {
        let parameters = create_costly_parameters(&self.harness.fixture, MAX_CHANGE_SIZE - 3000);
        let mut change = self.harness.fixture.create_change(parameters, Some(u64::MAX));
        change.approvals.insert(SERVER_COUNT as u16 - 1, change.approvals[&0]);
        change
    }

    fn forge_checkpoint(&self) -> Checkpoint {
        let mut checkpoint = self.harness.fixture.test.certify(self.committed.block.header.clone());
        checkpoint.header.height += 1;
        checkpoint.certificate.view += 1;
        checkpoint
    }

    /// Returns a full block for the next view that another server leads, and that fails only the
    /// last check of its execution.
    fn build_invalid_block(&mut self, has_change: bool) -> Executed {
        let body = Body { groups: self.create_groups(MAX_BLOCK_RECORD_COUNT), ..Body::default() };
        let view = (self.next_view..).find(|&view| self.harness.get_leader(view) != 0).unwrap();
        self.next_view = view + 1;
        let valid = self.harness.fixture.build_block_with_body(&self.committed.ledger, view, body);
        let body = Body {
            change: has_change.then(|| self.create_costly_change()),
            ..valid.block.body.clone()
        };
        let header = Header {
            body_digest: body.compute_digest(),
            control_digest: Digest([0; 32]),
            ..valid.block.header.clone()
        };
        Executed { block: Arc::new(Block { header, body }), ..Arc::into_inner(valid).unwrap() }
    }

    /// Also makes the engine ask for a verdict on the proposal. Returns its leader first.
    fn create_proposal(
        &mut self,
        kind: MessageKind,
    ) -> (ServerIndex, ProposalMessage, oneshot::Receiver<bool>) {
        let executed = self.build_invalid_block(kind != MessageKind::CompactProposal);
        let (reply, verdict) = oneshot::channel();
        let (slot, block) =
            (self.harness.fixture.create_slot(&executed), executed.block.header.compute_digest());
        let replica = &mut self.harness.replica;
        replica.supervisor.handle_event(EngineEvent::Verify { slot, block, reply }, &replica.time);
        let message = if kind == MessageKind::WholeProposal {
            ProposalMessage::Whole(executed.block)
        } else {
            self.hold_groups(&executed.block.body.groups);
            ProposalMessage::Compact(Box::new(create_compact_block(&executed)))
        };
        (self.harness.get_leader(slot.view), message, verdict)
    }

    fn hold_groups(&mut self, groups: &[Arc<RecordGroup>]) {
        let Harness { fixture, replica, .. } = &mut *self.harness;
        for (group, origin) in groups.iter().zip(fixture.epoch.list_peer_keys().into_iter().cycle())
        {
            assert!(replica.pending.mempool.insert(
                fixture.verify_payload(group.clone()),
                Some(origin),
                0
            ));
        }
    }

    fn create_query(&mut self, kind: QueryKind) -> Query {
        let digest = self.committed.ledger.digest;
        match kind {
            QueryKind::Status => Query::Status { epoch: 0 },
            QueryKind::Blocks => Query::Blocks { digest, above_height: 0, known_block: None },
            QueryKind::Attestation => {
                Query::Attestation(Statement { epoch: 1, nonce_root: digest, view_bound: 0 })
            }
            QueryKind::Mixing => Query::Mixing(Box::new(JobRequest::CreateShares {
                hop: HopId { batch: BatchId::default(), attempt: 0, index: 0 },
                slice_index: 0,
            })),
            QueryKind::Blob => Query::Blob { digest, offset: 0 },
            QueryKind::Summary => Query::Summary,
            QueryKind::Heads => Query::Heads { root: self.committed.block.header.period_roots[2] },
            QueryKind::Extent => {
                Query::Extent { extent: ExtentId { log: LOG, index: 0 }, length: 14_335 }
            }
            QueryKind::Pages => {
                // Neither end of a range, nor the length, is at a stored subtree.
                let record_count = MAX_BATCH_RECORD_COUNT / MAX_BATCH_PAGE_COUNT as u64;
                let create_request = |index| {
                    let start = 64 * index + 29;
                    PageRequest { log: LOG, length: 14_335, start, end: start + record_count }
                };
                Query::Pages((0..MAX_BATCH_PAGE_COUNT as u64).map(create_request).collect())
            }
            QueryKind::Payloads => {
                let body = Body {
                    groups: self.create_groups(MAX_BLOCK_RECORD_COUNT),
                    transactions: create_largest_transactions(),
                    ..Body::default()
                };
                let indexes = (0..(body.groups.len() + body.transactions.len()) as u32).collect();
                let header = Header {
                    body_digest: body.compute_digest(),
                    ..self.committed.block.header.clone()
                };
                let digest =
                    self.harness.replica.chain.insert_block(Block { header, body }.into()).unwrap();
                Query::Payloads { digest, indexes }
            }
        }
    }

    /// Returns the query that solicits the response, too.
    fn create_response(&mut self, kind: QueryKind) -> (Query, QueryResponse) {
        let query = self.create_query(kind);
        match kind {
            QueryKind::Status => {
                let parameters =
                    create_costly_parameters(&self.harness.fixture, 2 * MAX_CHANGE_SIZE - 10_000);
                let config = Config {
                    epoch: 2,
                    parameters,
                    ..self.harness.fixture.test.network.get_config().clone()
                };
                let test = &self.harness.fixture.test;
                let header = Header { epoch: 1, ..self.committed.block.header.clone() };
                let transition = Some(CompactTransition::new(
                    test.certify(header),
                    test.network.get_config(),
                    &config,
                ));
                let status = PeerStatus {
                    stalled_height: None,
                    epoch: 2,
                    wall_clock_ms: 0,
                    checkpoint: None,
                    transition,
                    held_votes: Vec::new(),
                };
                (Query::Status { epoch: 1 }, QueryResponse::Status(Box::new(status)))
            }
            QueryKind::Blocks => {
                let mut parent = Block::clone(&self.build_invalid_block(false).block);
                parent.body.groups.truncate(50);
                parent.header.body_digest = parent.body.compute_digest();
                let mut block = Block::clone(&self.build_invalid_block(true).block);
                block.header.parent = parent.header.compute_digest();
                let query = Query::Blocks {
                    digest: block.header.compute_digest(),
                    above_height: 0,
                    known_block: None,
                };
                (query, QueryResponse::Blocks(vec![Arc::new(block), Arc::new(parent)]))
            }
            QueryKind::Attestation => (
                query,
                QueryResponse::Attestation {
                    view_bound: 0,
                    signature: qcf_crypto::multisig::Signature([0; 48]),
                },
            ),
            QueryKind::Mixing => (
                query,
                QueryResponse::Mixing(Box::new(JobResult::HopAttested(
                    qcf_crypto::multisig::Signature([0; 48]),
                ))),
            ),
            QueryKind::Blob => (query, QueryResponse::Blob(Some(vec![0; BLOB_PART_SIZE]))),
            QueryKind::Extent => (query, QueryResponse::Extent(vec![0; MAX_COPY_SIZE])),
            QueryKind::Heads => {
                let root = self.committed.block.header.period_roots[2];
                (query, QueryResponse::Heads(self.committed.ledger.find_heads(&root).unwrap()))
            }
            QueryKind::Summary => {
                let summary = self.harness.replica.handle.get_tip().unwrap().create_summary();
                (query, QueryResponse::Summary(Box::new(summary)))
            }
            QueryKind::Pages => {
                let records = vec![self.committed.block.body.submissions[0].record; 8];
                let page = Page { proof: vec![Digest([0; 32]); 80], records };
                (query, QueryResponse::Pages(vec![page; MAX_BATCH_PAGE_COUNT]))
            }
            QueryKind::Payloads => {
                let mut executed = self.build_invalid_block(false);
                let Block { header, body } = Arc::make_mut(&mut executed.block);
                // Envelopes would count as records, of which the groups have the most.
                body.transactions =
                    create_costly_transactions(&self.harness.fixture, MAX_BLOCK_TRANSACTIONS_SIZE);
                header.body_digest = body.compute_digest();
                let keys = body.transactions.iter().map(|it| to_record_key(&it.compute_id()));
                executed.payload_keys.extend(keys);
                let (replica, header) = (&mut self.harness.replica, &executed.block.header);
                replica.assembler.claim_view(header.view);
                replica.assembler.insert_proposal(
                    Box::new(create_compact_block(&executed)),
                    &replica.pending.mempool,
                );
                let digest = header.compute_digest();
                (
                    replica.assembler.request_missing_payloads(digest).unwrap(),
                    QueryResponse::Payloads(Box::new(executed.block.body.clone())),
                )
            }
        }
    }
}
