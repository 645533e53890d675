//! As leader, shows some voters an invalid twin of its block, and votes for the twin. A twin breaks
//! one rule and has the header that a voter without that rule would compute.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use qcf_consensus::{Channel, Inbound, PeerKey, votes::decode_vote};
use qcf_crypto::work::Work;
use qcf_protocol::{
    Block, Body, Change, Digest, Header, LogId, Network, PageRequest, Proposal, Record, Submission,
    VoteSubject, constants::MAX_BLOCK_RECORD_COUNT,
};
use qcf_server::{
    Executor, Ledger, Tip,
    replica::messages::{
        ProposalMessage, Query, QueryResponse, RecoveryMessage, decode_message, encode_message,
        to_record_key,
    },
};
use rand::RngExt;

use super::{
    behavior::{Behavior, Server},
    records::RecordFactory,
};
use crate::history::{BlockDefect, InvalidBlockEntry};

/// Its counters do not increase, so it is invalid at any difficulty.
const INVALID_WORK: Work = Work([0; 4]);
/// A voter waits for a block's time, so this one must lie beyond the end of any trace.
const FUTURE_LEAD_MS: u64 = 24 * 3600 * 1000;
/// Unless work is free, solving takes up to one core.
const SOLVE_INTERVAL: Duration = Duration::from_secs(1);
/// A stored record is replaced when it has less time than this left.
const MIN_RECORD_LIFETIME_MS: u64 = 5000;

#[derive(Default)]
pub struct InvalidBlock {
    state: Mutex<State>,
    stock: Mutex<Stock>,
}

#[derive(Default)]
struct State {
    /// The state that this server last built a block on.
    parent: Option<Arc<Ledger>>,
    turn_count: usize,
    defect_count: usize,
    /// The view of the last proposal, and the digest that each deceived voter was shown in it.
    deceived: (u64, Vec<(PeerKey, Digest)>),
    /// Those of the last proposal, by digest.
    twins: HashMap<Digest, Arc<Block>>,
}

/// What takes too long to get during a turn.
#[derive(Default)]
struct Stock {
    /// No block takes them, so their work serves in every turn until they expire.
    paid_records: VecDeque<Submission>,
    last_solution: Option<Instant>,
    committed_record: Option<Submission>,
    /// The two latest committed states. At least one is not the parent of a new block.
    ledgers: VecDeque<Arc<Ledger>>,
}

/// The valid block's position in the chain, which a twin starts from.
struct Template<'a> {
    network: &'a Network,
    parent: &'a Ledger,
    view: u64,
    time_ms: u64,
    factory: &'a RecordFactory,
}

impl Behavior for InvalidBlock {
    fn observe_proposal_parent(&self, parent: &Arc<Ledger>) {
        self.state.lock().parent = Some(parent.clone());
    }

    /// A voter that dropped a twin, as it does one that names another view, asks for it.
    fn observe_message(&self, server: &Server, message: &Inbound) {
        if message.channel == Channel::Recovery
            && let Some(RecoveryMessage::Query(id, Query::Blocks { digest, .. })) =
                decode_message(&message.bytes)
            && let Some(twin) = self.state.lock().twins.remove(&digest)
        {
            let response = RecoveryMessage::Response(id, Some(QueryResponse::Blocks(vec![twin])));
            server.send_lie(Channel::Recovery, &[message.sender], encode_message(&response));
        }
    }

    fn observe_state(&self, server: &Server) {
        let Some(tip) = server.replica.get_tip() else { return };
        let ledgers = &mut self.stock.lock().ledgers;
        if ledgers.front().is_none_or(|ledger| ledger.digest != tip.get_ledger().digest) {
            ledgers.push_front(tip.get_ledger().clone());
            ledgers.truncate(2);
        }
    }

    fn send_unsolicited(&self, server: &Server) {
        let Some(tip) = server.replica.get_tip() else { return };
        let factory = RecordFactory::new(&tip);
        let time_ms = tip.checkpoint.header.time_ms + MIN_RECORD_LIFETIME_MS;
        let mut stock = self.stock.lock();
        stock.paid_records.retain(|submission| !submission.record.is_expired(time_ms));
        stock.committed_record.take_if(|submission| submission.record.is_expired(time_ms));
        if stock.committed_record.is_none() {
            stock.committed_record = find_committed_record(server, &tip, time_ms);
        }
        let missing_count = (MAX_BLOCK_RECORD_COUNT - 1).saturating_sub(stock.paid_records.len());
        if factory.is_work_free() {
            stock.paid_records.extend((0..missing_count).map(|_| factory.create_paid()));
        } else if stock.last_solution.is_none_or(|time| time.elapsed() >= SOLVE_INTERVAL) {
            stock.last_solution = Some(Instant::now());
            drop(stock);
            let submission = factory.create_paid();
            self.stock.lock().paid_records.push_back(submission);
        }
    }

    fn send_message(&self, server: &Server, channel: Channel, peers: &[PeerKey], bytes: Bytes) {
        if server.is_signature_for_honest_server(channel, &bytes) {
            return server.send_heartbeat(peers);
        }
        let deceived = match channel {
            Channel::Proposals => self.send_twins(server, &bytes),
            Channel::Votes => self.vote_for_twins(server, &bytes),
            _ => None,
        };
        let is_deceived = |peer: &PeerKey| deceived.iter().flatten().any(|(key, _)| key == peer);
        let others: Vec<_> = peers.iter().copied().filter(|peer| !is_deceived(peer)).collect();
        server.peer_sender.send(channel, &others, bytes);
    }
}

impl InvalidBlock {
    /// Sends twins of the proposal in `bytes`. Returns their recipients and digests.
    fn send_twins(&self, server: &Server, bytes: &[u8]) -> Option<Vec<(PeerKey, Digest)>> {
        let Header { epoch, view, time_ms, .. } = match decode_message(bytes)? {
            ProposalMessage::Whole(block) => block.header.clone(),
            ProposalMessage::Compact(block) => block.header,
        };
        let (tip, mut state) = (server.replica.get_tip()?, self.state.lock());
        let (parent, factory) = (state.parent.take()?, &RecordFactory::new(&tip));
        let template = Template { network: &tip.network, parent: &parent, view, time_ms, factory };
        let mut deceived = Vec::new();
        state.twins.clear();
        for (defect, voters) in state.plan_turn(server, &tip) {
            let Some(twin) = template.create_twin(defect, &self.stock.lock()) else { continue };
            let block = match defect {
                BlockDefect::RepeatedParent => parent.digest,
                _ => twin.header.compute_digest(),
            };
            server.control.record_invalid_block(InvalidBlockEntry { epoch, view, block, defect });
            let twin = Arc::new(twin);
            state.twins.insert(twin.header.compute_digest(), twin.clone());
            let bytes = encode_message(&ProposalMessage::Whole(twin));
            server.send_lie(Channel::Proposals, &voters, bytes);
            deceived.extend(voters.into_iter().map(|voter| (voter, block)));
        }
        state.deceived = (view, deceived.clone());
        Some(deceived)
    }

    /// Replaces the vote in `bytes` for the voters that got a twin in its view, and returns them.
    fn vote_for_twins(&self, server: &Server, bytes: &Bytes) -> Option<Vec<(PeerKey, Digest)>> {
        let (view, deceived) = self.state.lock().deceived.clone();
        let vote = decode_vote(bytes).filter(|vote| vote.view == view)?;
        if let VoteSubject::Notarize { parent_view, .. } = vote.subject {
            for group in deceived.chunk_by(|left, right| left.1 == right.1) {
                let (voters, block) =
                    (Vec::from_iter(group.iter().map(|(key, _)| *key)), group[0].1);
                for subject in [
                    VoteSubject::Notarize { parent_view, block },
                    VoteSubject::Finalize { parent_view, block },
                ] {
                    server.send_lie(Channel::Votes, &voters, server.sign_vote(view, subject)?);
                }
            }
        }
        Some(deceived)
    }
}

impl State {
    /// Returns each defect of this turn with its voters. Turns alternate, and colluding servers
    /// start at different turns and defects.
    fn plan_turn(&mut self, server: &Server, tip: &Tip) -> Vec<(BlockDefect, Vec<PeerKey>)> {
        let (mut voters, rank) = (server.list_honest_peers(), server.get_byzantine_rank());
        self.turn_count += 1;
        if (rank + self.turn_count) % 2 == 1 {
            // The valid block still gets a quorum, so the leader gets no penalty.
            voters.truncate(tip.network.get_config().roster.get_fault_limit());
            return vec![(BlockDefect::InvalidLastWork, voters)];
        }
        voters.pop();
        let defects = BlockDefect::ALL.into_iter().cycle().skip(rank / 2 + self.defect_count);
        self.defect_count += voters.len();
        defects.zip(voters).map(|(defect, voter)| (defect, vec![voter])).collect()
    }
}

impl Template<'_> {
    /// Returns `None` if no block can have `defect` now.
    fn create_twin(&self, defect: BlockDefect, stock: &Stock) -> Option<Block> {
        let Self { network, parent, view, time_ms, factory } = *self;
        let (config, record) = (network.get_config(), factory.create_submission(0));
        let submissions = match defect {
            BlockDefect::ReplayedRecord => vec![stock.committed_record.clone()?],
            BlockDefect::DuplicateRecord => vec![record; 2],
            BlockDefect::InvalidWork => vec![Submission { work: Some(INVALID_WORK), ..record }],
            BlockDefect::ExpiredRecord => {
                let point = record.record.get_point();
                let expired = Record::create_cover(&point, 0, &mut rand::rng());
                vec![Submission { record: expired, ..record }]
            }
            BlockDefect::UnknownMailbox => vec![factory.create_submission(u32::MAX)],
            BlockDefect::MissingWork => vec![Submission { work: None, ..record }],
            BlockDefect::ForgedPass => return None,
            BlockDefect::TooManyRecords => factory.create_batch(MAX_BLOCK_RECORD_COUNT + 1),
            BlockDefect::InvalidLastWork => {
                let last = Submission { work: Some(INVALID_WORK), ..record };
                stock.paid_records.iter().cloned().chain([last]).collect()
            }
            _ => Vec::new(),
        };
        let template = match defect {
            BlockDefect::WrongView => Template { view: view + 1, ..*self },
            BlockDefect::WrongParent => {
                let parent = stock.ledgers.iter().find(|ledger| ledger.digest != parent.digest)?;
                Template { parent, ..*self }
            }
            BlockDefect::FutureTime => Template { time_ms: time_ms + FUTURE_LEAD_MS, ..*self },
            _ => Template { ..*self },
        };
        let Block { mut header, mut body } = template.execute_unchecked(submissions)?;
        match defect {
            BlockDefect::PastTime => header.time_ms = parent.time_ms,
            BlockDefect::WrongHeight => header.height += 1,
            BlockDefect::WrongState => *header.period_roots.last_mut()? = header.parent,
            BlockDefect::TooManyNonceRoots => {
                body.nonce_roots = vec![header.parent; config.roster.members.len() + 1];
            }
            BlockDefect::UnapprovedChange => {
                let change = create_unapproved_change(network);
                let next = qcf_protocol::Config { epoch: change.proposal.epoch, ..config.clone() };
                (header.config_digest, body.change) = (next.compute_digest(), Some(change.into()));
            }
            _ => {}
        }
        header.body_digest = body.compute_digest();
        header.nonce_root = body.build_nonce_tree().get_root();
        Some(Block { header, body })
    }

    /// Returns the block of `submissions`, with the state that appending all of them gives.
    fn execute_unchecked(&self, submissions: Vec<Submission>) -> Option<Block> {
        let mut executor =
            Executor::new(self.network, self.parent, self.view, self.time_ms).ok()?;
        // The executor checks a submission and a key, and appends a leaf. So an admissible
        // submission under a new key appends the leaf of an inadmissible one.
        let admissible =
            Submission { work: Some(INVALID_WORK), ..self.factory.create_submission(0) };
        for submission in &submissions {
            let (key, leaf) =
                (to_record_key(&submission.compute_id()), submission.record.hash_leaf());
            if executor.add_record(submission, key, leaf).is_err() {
                let substitute = Submission { log: submission.log, ..admissible.clone() };
                let _ = executor.add_record(&substitute, rand::random(), leaf);
            }
        }
        let executed = executor.build_block(Body { submissions, ..Body::default() }).ok()?;
        Some(Arc::unwrap_or_clone(executed.block))
    }
}

/// Returns a change to the next epoch that keeps the parameters and has no approval.
pub fn create_unapproved_change(network: &Network) -> Change {
    let config = network.get_config();
    let proposal = Proposal {
        network_id: *network.get_id(),
        epoch: config.epoch + 1,
        attempt: Digest(rand::rng().random()),
        expiry_ms: Some(u64::MAX),
        parameters: config.parameters.clone(),
        descriptors: None,
    };
    Change {
        proposal,
        approvals: Default::default(),
        handover: None,
        readiness: Default::default(),
    }
}

/// Returns the last record of some log, if one is still valid at `time_ms`.
fn find_committed_record(server: &Server, tip: &Tip, time_ms: u64) -> Option<Submission> {
    let period = tip.get_ledger().list_periods().last()?;
    let mailbox_count = tip.network.get_config().parameters.get_layout(period).get_mailbox_count();
    (0..mailbox_count).find_map(|mailbox| {
        let log = LogId { period, mailbox };
        let length = tip.get_ledger().get_length(log);
        let request = PageRequest { log, length, start: length.checked_sub(1)?, end: length };
        let record = *server.replica.read_page(&request).ok()?.records.first()?;
        (!record.is_expired(time_ms)).then_some(Submission { log, record, work: None })
    })
}

#[cfg(test)]
mod tests {
    use qcf_protocol::{
        Parameters, Schedule, SlotSettings, VerifyError,
        error::Field,
        testing::{START_MS, TestNetwork},
    };
    use qcf_server::execute_block;

    use super::*;
    use crate::trace::FREE_RECORD_DIFFICULTY;

    /// If another rule refused a twin first, a voter that lacks the twin's rule would pass unseen.
    #[test]
    fn each_twin_breaks_its_own_rule_and_no_earlier_one() {
        let settings =
            SlotSettings { record_difficulty: FREE_RECORD_DIFFICULTY, ..SlotSettings::LOCAL };
        let parameters = Parameters::new(6).with_server_mixing(settings);
        let schedule = Schedule { start_ms: START_MS, period_ms: 3_600_000 };
        let network = &TestNetwork::with_parameters(4, parameters, schedule, 1).network;
        let (factory, time_ms) = (&RecordFactory::at_time(network, START_MS), START_MS + 1000);
        let (genesis, committed) =
            (Arc::new(Ledger::create_genesis(network)), factory.create_submission(0));
        let first = Template { network, parent: &genesis, view: 1, time_ms, factory };
        let block = Arc::new(first.execute_unchecked(vec![committed.clone()]).unwrap());
        let parent = execute_block(network, &genesis, &block, |_, _| None).unwrap().ledger;
        let committed_key = to_record_key(&committed.compute_id());
        let stock = Stock {
            paid_records: [factory.create_paid(), factory.create_paid()].into(),
            committed_record: Some(committed),
            ledgers: [parent.clone(), genesis.clone()].into(),
            last_solution: None,
        };
        let template = Template { parent: &parent, view: 2, time_ms: time_ms + 10, ..first };

        for defect in BlockDefect::ALL {
            let twin = Arc::new(template.create_twin(defect, &stock).unwrap());
            let Block { header, body } = &*twin;
            let ledger = if defect == BlockDefect::WrongParent { &genesis } else { &parent };
            let result = execute_block(network, ledger, &twin, |key, _| {
                (*key == committed_key).then_some(0)
            });
            let is_work_valid = |submission: &Submission| {
                submission.work.is_none_or(|work| {
                    work.verify(&submission.compute_id(), FREE_RECORD_DIFFICULTY)
                })
            };
            // The voter checks the position, the clock and the work outside `execute_block`.
            let invalid_work_index =
                body.submissions.iter().position(|record| !is_work_valid(record));
            let detected = match result {
                Err(error) => get_defect(error),
                Ok(_) if header.view != template.view => BlockDefect::WrongView,
                Ok(_) if header.parent != parent.digest => BlockDefect::WrongParent,
                Ok(_) if header.time_ms > template.time_ms => BlockDefect::FutureTime,
                Ok(_) => match invalid_work_index {
                    Some(0) => BlockDefect::InvalidWork,
                    Some(2) => BlockDefect::InvalidLastWork,
                    Some(index) => panic!("{defect:?}: the work of record {index} is invalid"),
                    // The leader's vote names the parent, and not this block.
                    None => BlockDefect::RepeatedParent,
                },
            };
            let is_in_header = defect == BlockDefect::WrongHeight;
            assert_eq!(detected, if is_in_header { BlockDefect::WrongState } else { defect });
        }
    }

    fn get_defect(error: VerifyError) -> BlockDefect {
        match error {
            VerifyError::ReplayedRecord => BlockDefect::ReplayedRecord,
            VerifyError::Duplicate(Field::Record) => BlockDefect::DuplicateRecord,
            VerifyError::RecordNotOpen { .. } | VerifyError::NoSlotForRecord { .. } => {
                BlockDefect::ExpiredRecord
            }
            VerifyError::MissingWork => BlockDefect::MissingWork,
            VerifyError::NotIncreasing { field: Field::BlockTime, .. } => BlockDefect::PastTime,
            VerifyError::TooFewSigners { .. } => BlockDefect::UnapprovedChange,
            VerifyError::UnknownMailbox { .. } => BlockDefect::UnknownMailbox,
            VerifyError::OutOfRange { field: Field::BlockRecordCount, .. } => {
                BlockDefect::TooManyRecords
            }
            VerifyError::OutOfRange { field: Field::NonceRootCount, .. } => {
                BlockDefect::TooManyNonceRoots
            }
            VerifyError::DigestMismatch { field: Field::HeaderDigest, .. } => {
                BlockDefect::WrongState
            }
            error => panic!("no defect causes {error:?}"),
        }
    }
}
