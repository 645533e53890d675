//! The event loop's handling of peer messages: admission, the work classes, and passing each result to
//! its component.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use qcf_consensus::{Engine, Inbound, PeerKey, PeerSender, Runtime, votes::DoubleVote};
use qcf_crypto::meter::{self, Meter};
use qcf_protocol::{
    Block, Body, ServerIndex, attestation::Statement, constants::MAX_BLOCK_RECORD_COUNT,
    mixing::Transaction,
};

use super::{
    Peers, PendingQuery, Requester,
    admission::{Expectations, Item, MessageKind, Verdict, Violation, WorkClass},
    costs,
    jobs::{Checked, Job, decode_pending, decode_query, decode_readiness},
    messages::{PeerStatus, ProposalMessage, Query, QueryKind, QueryResponse},
    responder::{list_blocks, list_payloads},
};
use crate::replica::{
    Completion, Replica,
    consensus::{
        assembler::{LOOKAHEAD_VIEW_COUNT, ProposalAssembler},
        candidate::{Candidate, Payload},
        chain::Chain,
        voter::PROOF_CHECK_SIZE,
    },
    evidence::Evidence,
    mixing::{JobQuery, MixerInput, PartQuery},
    pending::pending_pool::ChainView,
    recovery::block_fetcher::Holders,
    storage::disk::spawn_blocking_task,
    time::to_system_time,
};

/// After work of this cost on its work classes, the event loop turns to the engine and to other tasks.
const WORK_TIME_SLICE: Duration = Duration::from_micros(300);

struct LoopExpectations<'a> {
    epoch: u64,
    view: u64,
    engine: Option<&'a Engine>,
    chain: &'a Chain,
    assembler: &'a mut ProposalAssembler,
    peers: &'a Peers,
}

/// What the event loop does with an item that it has taken from a work class.
enum Dispatch {
    Run(Job),
    Done(Checked),
}

impl Expectations for LoopExpectations<'_> {
    fn claim_proposal(&mut self, sender: ServerIndex, epoch: u64, view: u64) -> bool {
        let is_expected = epoch == self.epoch
            && self.assembler.expects_proposal(view, self.view)
            && self.engine.is_some_and(|engine| engine.get_leader(view) == sender)
            && !self.chain.is_full();
        if is_expected {
            self.assembler.claim_view(view);
        }
        is_expected
    }

    fn claim_query(
        &mut self,
        sender: PeerKey,
        id: u64,
        kind: Option<QueryKind>,
    ) -> Option<PendingQuery> {
        self.peers.claim_query(sender, id, kind)
    }
}

impl<E: Runtime> Replica<E> {
    pub(in crate::replica) fn admit_message(&mut self, message: Inbound) {
        if self.hooks.intercept_message(&message) {
            return;
        }
        let mut expectations = LoopExpectations {
            epoch: self.epoch.number,
            view: self.supervisor.get_view(),
            engine: self.supervisor.get_engine(&self.epoch),
            chain: &self.chain,
            assembler: &mut self.assembler,
            peers: &self.peers,
        };
        match self.admission.admit_message(&message, &mut expectations, &self.time) {
            Verdict::Deliver(sender) => {
                if let Some(engine) = self.supervisor.get_engine_mut(&self.epoch) {
                    let now = to_system_time(self.time.now_ms);
                    engine.deliver(message.channel, sender, &message.bytes, now);
                    if let Some(votes) = engine.take_double_vote() {
                        self.report_double_vote(votes);
                    }
                }
            }
            Verdict::Violation(violation) => self.block_peer(message.sender, violation),
            Verdict::Queued | Verdict::Dropped => {}
        }
    }

    /// Takes items from the work classes in turn. Returns whether it stopped at the end of its time slice.
    pub(in crate::replica) fn serve_work_queues(&mut self) -> anyhow::Result<bool> {
        self.apply_blocked_peers();
        let slice = Meter::start();
        loop {
            let mut has_served = false;
            for class in WorkClass::ALL {
                // The vote of this view needs the cores more than the records of later blocks do.
                if matches!(class, WorkClass::GossipChecks | WorkClass::TransactionChecks)
                    && self.voter.is_checking_proofs()
                {
                    continue;
                }
                if let Some((peer, item)) =
                    self.admission.get_work_queue(class).start_item(self.time.now_ms)
                {
                    self.serve_item(class, peer, item)?;
                    has_served = true;
                }
            }
            if !has_served || slice.get_cost() >= WORK_TIME_SLICE {
                return Ok(has_served);
            }
        }
    }

    /// Applies `checked`, and charges `peer` for that and for `earlier_cost`.
    pub(in crate::replica) fn finish_item(
        &mut self,
        class: WorkClass,
        peer: PeerKey,
        checked: Checked,
        earlier_cost: Duration,
    ) -> anyhow::Result<()> {
        let (result, cost) = meter::measure(|| self.apply_checked(peer, checked));
        self.admission.finish_item(class, peer, earlier_cost + cost, &self.time);
        result
    }

    fn serve_item(&mut self, class: WorkClass, peer: PeerKey, item: Item) -> anyhow::Result<()> {
        let transport_cost = match &item {
            Item::Message(_, bytes) | Item::Response(_, bytes) => {
                costs::get_transport_cost(bytes.len())
            }
            Item::Records(_) => Duration::ZERO,
        };
        let meter = Meter::start();
        costs::record_table_accesses(WorkClass::ALL.len());
        let checked = match self.dispatch_item(peer, item).unwrap_or_else(Dispatch::from) {
            Dispatch::Done(checked) => checked,
            Dispatch::Run(job) if class.get_limits().worker_count == 0 => {
                job.run(&self.epoch.network)?
            }
            Dispatch::Run(job) => {
                costs::record_job();
                let (network, loop_cost) =
                    (self.epoch.network.clone(), transport_cost + meter.get_cost());
                let run = move || {
                    let (checked, cost) = meter::measure(|| job.run(&network));
                    Ok(Completion::Job { class, peer, checked: checked?, cost: loop_cost + cost })
                };
                self.spawn_job(class != WorkClass::TransactionChecks, run);
                return Ok(());
            }
        };
        self.finish_item(class, peer, checked, transport_cost + meter.get_cost())
    }

    /// Runs the cheap checks that depend on the replica's state, which may have changed while `item`
    /// waited.
    fn dispatch_item(&mut self, peer: PeerKey, item: Item) -> Result<Dispatch, Violation> {
        let job = match item {
            Item::Records(mut candidates) => {
                let view = ChainView { epoch: &self.epoch, chain: &self.chain, time: &self.time };
                costs::record_table_accesses(2 * candidates.len());
                // A new roster may have replaced the key that a transaction was to be verified against.
                candidates.retain_mut(|candidate| {
                    self.pending.precheck_peer_payload(peer, candidate, view)
                        && view.attach_state(candidate)
                });
                let cache = self.handle.proof_cache.clone();
                (!candidates.is_empty()).then_some(Job::VerifyRecords(candidates, cache))
            }
            Item::Response(pending, bytes) => self.create_response_job(pending, bytes),
            Item::Message(MessageKind::PendingRecords, bytes) => {
                self.receive_gossip(peer, &bytes)?;
                None
            }
            Item::Message(MessageKind::PendingChange, bytes) => Some(Job::VerifyChange(bytes)),
            Item::Message(MessageKind::EpochEnd, bytes) => {
                let finalized_view = self.finalizer.get_finalized_view(&self.epoch);
                Some(Job::VerifyEpochEnd { bytes, finalized_view })
            }
            Item::Message(MessageKind::Readiness, bytes) => {
                let (proposal_digest, readiness) = decode_readiness(&bytes)?;
                self.handover.record_statement(&peer, &proposal_digest, readiness);
                self.handover.record_arrival(peer, &proposal_digest, &self.time);
                None
            }
            Item::Message(MessageKind::Query(_), bytes) => return self.answer_query(peer, bytes),
            Item::Message(_, bytes) => Some(Job::DecodeProposal(bytes)),
        };
        Ok(job.map_or(Dispatch::Done(Checked::Nothing), Dispatch::Run))
    }

    /// Returns `None` for a response that is no longer needed.
    fn create_response_job(&self, pending: PendingQuery, bytes: Bytes) -> Option<Job> {
        match (&pending.query, &pending.requester) {
            (_, Requester::Task(reply)) if reply.is_closed() => None,
            (_, Requester::Task(_)) => Some(Job::DecodeResponse(pending, bytes)),
            (&Query::Status { epoch }, &Requester::EventLoop { sent_ms, .. }) => {
                let known_height = self.get_known_height();
                (epoch == self.epoch.number).then_some(Job::VerifyStatus {
                    bytes,
                    sent_ms,
                    known_height,
                })
            }
            (Query::Payloads { digest, .. }, _) if self.chain.get_block(digest).is_some() => None,
            // A faulty peer may have responded first, and left out the ancestors.
            (&Query::Blocks { digest, .. }, _)
                if self.chain.find_missing_block(digest).is_none() =>
            {
                None
            }
            _ => Some(Job::DecodeResponse(pending, bytes)),
        }
    }

    fn receive_gossip(&mut self, peer: PeerKey, bytes: &[u8]) -> Result<(), Violation> {
        let mut message = decode_pending(bytes)?;
        // A member of a pending roster gossips only its steps in a reshare.
        if self.epoch.find_index(&peer).is_none() {
            (message.submissions, message.groups, message.held_keys) = Default::default();
            (message.transactions).retain(|it| {
                matches!(**it, Transaction::Statement(_) | Transaction::ReshareStep(_))
            });
        }
        if let Some((index, root)) = self.epoch.find_index(&peer).zip(message.nonce_root) {
            self.pending.nonces.insert_peer_root(index, root, self.time.now_ms);
        }
        self.large_gossip.record_announcement(peer, message.held_keys, &self.time);
        let candidates = self.offer_payloads(Payload::join_lists(
            message.submissions,
            message.groups,
            message.transactions,
        ));
        let view = ChainView { epoch: &self.epoch, chain: &self.chain, time: &self.time };
        let mut unverified = Vec::new();
        for mut candidate in candidates {
            if !self.pending.precheck_peer_payload(peer, &candidate, view)
                || !view.attach_state(&mut candidate)
            {
                continue;
            }
            // Work takes ten times as long as a pass, so workers verify it.
            if !matches!(candidate.payload, Payload::Group(_)) {
                unverified.push(candidate);
            } else if candidate.verify_proof(&self.epoch.network, &self.handle.proof_cache) {
                self.pending.accept_peer_payload(peer, candidate, view);
            } else {
                self.admission.ignore_gossip(&peer, &self.time);
                return Ok(());
            }
        }
        while !unverified.is_empty() {
            let records = unverified.drain(..unverified.len().min(PROOF_CHECK_SIZE));
            self.admission.queue_candidates(peer, records.collect());
        }
        Ok(())
    }

    /// Hashes `payloads`, and stores the proposed blocks that they complete.
    fn offer_payloads(&mut self, payloads: impl Iterator<Item = Payload>) -> Vec<Candidate> {
        let candidates: Vec<_> = payloads.map(Candidate::new).collect();
        costs::record_records(candidates.iter().map(|candidate| candidate.hashes.len()).sum());
        let blocks = self.assembler.offer_candidates(&candidates);
        self.insert_blocks(blocks);
        candidates
    }

    fn answer_query(&mut self, peer: PeerKey, bytes: Bytes) -> Result<Dispatch, Violation> {
        let (id, query) = decode_query(&bytes)?;
        let kind = query.get_kind();
        let response = match query {
            Query::Attestation(requested) => {
                self.sign_statement(requested).map(|(statement, signature)| {
                    QueryResponse::Attestation { view_bound: statement.view_bound, signature }
                })
            }
            _ if !self.admission.has_response_capacity(&peer, kind, &self.time) => None,
            Query::Status { epoch } => {
                Some(QueryResponse::Status(self.create_status(&peer, epoch)))
            }
            Query::Blocks { digest, above_height, known_block } => {
                list_blocks(&self.chain, &digest, above_height, known_block)
            }
            Query::Payloads { digest, indexes } => list_payloads(&self.chain, &digest, &indexes),
            Query::Mixing(request) => {
                let input = MixerInput::Job(JobQuery { peer, id, request });
                return Ok(self.pass_to_mixer(peer, id, kind, input));
            }
            Query::Blob { digest, offset } => {
                let input = MixerInput::Part(PartQuery { peer, id, digest, offset });
                return Ok(self.pass_to_mixer(peer, id, kind, input));
            }
            Query::Summary | Query::Heads { .. } | Query::Pages(_) | Query::Extent { .. } => {
                let (peers, replica) = (self.peers.clone(), self.handle.clone());
                return Ok(Dispatch::Run(Job::Read { id, query, peer, peers, replica }));
            }
        };
        Ok(Dispatch::Done(Checked::Responded(kind, self.peers.send_response(peer, id, response))))
    }

    /// The mixer answers the query `id`, unless its queue is full.
    fn pass_to_mixer(
        &self,
        peer: PeerKey,
        id: u64,
        kind: QueryKind,
        input: MixerInput,
    ) -> Dispatch {
        Dispatch::Done(match self.mixer_inputs.try_send(input) {
            Ok(()) => Checked::Nothing,
            Err(_) => Checked::Responded(kind, self.peers.send_response(peer, id, None)),
        })
    }

    fn create_status(&self, peer: &PeerKey, peer_epoch: u64) -> Box<PeerStatus> {
        let engine = self.supervisor.get_engine(&self.epoch);
        let held_votes = engine.zip(self.epoch.find_index(peer));
        let transition = self.epoch.network.get_transition(peer_epoch.saturating_add(1));
        if let Some(transition) = &transition {
            costs::record_transition_copy(transition);
        }
        Box::new(PeerStatus {
            epoch: self.epoch.number,
            wall_clock_ms: self.time.wall_ms,
            checkpoint: self.finalizer.get_latest_checkpoint().cloned(),
            stalled_height: (!self.fence.is_lifted() || self.is_network_stalled())
                .then(|| self.chain.get_committed().height),
            transition,
            held_votes: held_votes
                .map_or(Vec::new(), |(engine, index)| engine.list_held_votes(index)),
        })
    }

    fn apply_checked(&mut self, peer: PeerKey, checked: Checked) -> anyhow::Result<()> {
        match checked {
            Checked::Nothing => {}
            Checked::Violation(violation) => self.block_peer(peer, violation),
            Checked::Proposal(message) => self.receive_proposal(peer, message),
            Checked::Response(pending, response) => self.receive_response(peer, pending, response),
            Checked::Records { verified, has_invalid_work } => {
                // A proposal may have arrived while a worker held them.
                let blocks = self.assembler.offer_candidates(&verified);
                self.insert_blocks(blocks);
                let view = ChainView { epoch: &self.epoch, chain: &self.chain, time: &self.time };
                for candidate in verified {
                    self.pending.accept_peer_payload(peer, candidate, view);
                }
                if has_invalid_work {
                    self.admission.ignore_gossip(&peer, &self.time);
                }
            }
            Checked::Change(change) => {
                let view = ChainView { epoch: &self.epoch, chain: &self.chain, time: &self.time };
                self.pending.accept_peer_change(change, view)
            }
            Checked::EpochEnd(checkpoint) => self.adopt_checkpoint(peer, *checkpoint),
            Checked::Status(status) => self.receive_status(peer, *status)?,
            Checked::Responded(kind, size) => {
                self.admission.charge_response(&peer, kind, size, &self.time)
            }
        }
        Ok(())
    }

    fn receive_proposal(&mut self, leader: PeerKey, message: ProposalMessage) {
        let block = match message {
            ProposalMessage::Whole(block) if block.header.epoch == self.epoch.number => Some(block),
            ProposalMessage::Compact(compact) if compact.header.epoch == self.epoch.number => {
                let (digest, view) = (compact.header.compute_digest(), compact.header.view);
                let block = self.assembler.insert_proposal(compact, &self.pending.mempool);
                // A server that lags with its checks would otherwise fetch what it already holds.
                let block = block.or_else(|| {
                    let unverified = self.admission.list_unverified_transactions();
                    self.assembler.complete_proposal(view, unverified)
                });
                // The engine asks only after the leader's vote, which waits for two syncs there.
                if block.is_none() && view == self.supervisor.get_view() {
                    self.fetcher.request_block(digest, Holders::Proposer(leader), &self.time);
                }
                block
            }
            _ => None,
        };
        self.insert_blocks(block);
    }

    fn receive_response(
        &mut self,
        peer: PeerKey,
        pending: PendingQuery,
        response: Option<QueryResponse>,
    ) {
        match (pending.requester, pending.query, response) {
            (Requester::Task(reply), _, response) => _ = reply.send(response),
            (_, Query::Blocks { digest, .. }, Some(QueryResponse::Blocks(blocks))) => {
                let last_view =
                    self.finalizer.get_finalized_view(&self.epoch).max(self.supervisor.get_view());
                let first_view = self.finalizer.get_committed_view(&self.epoch) + 1;
                let (epoch, views) = match self.unfinished_epoch.as_ref().map(|it| &it.checkpoint) {
                    Some(end) => (end.header.epoch, 0..end.header.view + 1),
                    None => (self.epoch.number, first_view..last_view + LOOKAHEAD_VIEW_COUNT),
                };
                if !self.chain.insert_ancestry(digest, blocks, epoch, views) {
                    self.block_peer(peer, Violation::ForgedBlock);
                }
            }
            (
                _,
                Query::Attestation(requested),
                Some(QueryResponse::Attestation { view_bound, signature }),
            ) => {
                if requested.epoch == self.epoch.number
                    && let Some(signer) = self.epoch.find_index(&peer)
                {
                    self.attester.add_signature(
                        signer,
                        &Statement { view_bound, ..requested },
                        signature,
                    );
                }
            }
            (_, Query::Extent { extent, length }, response) => {
                let copy = match response {
                    Some(QueryResponse::Extent(copy)) => Some(copy),
                    _ => None,
                };
                self.repairer.receive_copy(peer, extent, length, copy);
            }
            (_, Query::Payloads { indexes, .. }, Some(QueryResponse::Payloads(body)))
                if body.count_records() <= MAX_BLOCK_RECORD_COUNT =>
            {
                let Body { submissions, groups, transactions, .. } = *body;
                let payloads = Payload::join_lists(submissions, groups, transactions);
                self.offer_payloads(payloads.take(indexes.len()));
            }
            _ => {}
        }
    }

    /// The chain drops a block whose body differs from its header. The `BlockFetcher` then asks for
    /// it whole.
    fn insert_blocks(&mut self, blocks: impl IntoIterator<Item = Arc<Block>>) {
        for block in blocks {
            self.chain.insert_block(block);
        }
    }

    /// The engine blocks their sender, which bounds how often this runs.
    fn report_double_vote(&mut self, votes: DoubleVote) {
        let (store, network) = (self.handle.evidence.clone(), self.epoch.network.clone());
        let report = move || {
            store.add_evidence(&network, &Evidence::DoubleVote(votes));
            Ok(Completion::Nothing)
        };
        self.tasks.push(spawn_blocking_task(&self.context, report).boxed());
    }

    pub(in crate::replica) fn block_peer(&mut self, peer: PeerKey, violation: Violation) {
        tracing::warn!(index = self.epoch.find_index(&peer), %violation, "blocking a peer");
        self.peers.block_peer(&peer);
        self.apply_blocked_peers();
    }

    /// Includes the peers that the engine has blocked.
    fn apply_blocked_peers(&mut self) {
        for peer in self.peers.take_blocked_peers() {
            self.status.blocked_peers_total += 1;
            self.admission.block_peer(&peer, &self.time);
        }
    }
}

impl From<Violation> for Dispatch {
    fn from(violation: Violation) -> Self {
        Self::Done(Checked::Violation(violation))
    }
}
