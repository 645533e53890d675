//! The state that the components' unit tests share: one server of a test network.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use qcf_ceremony::RosterKeys;
use qcf_consensus::{Channel, PeerKey, PeerSender, Slot, Timeouts};
use qcf_crypto::{ibe::G1Bytes, work::Work};
use qcf_protocol::{
    Body, Change, Digest, EpochTransition, LogId, Parameters, Proposal, Record, RecordGroup,
    Roster, Schedule, SlotSettings, Submission,
    constants::MAX_GROUP_RECORD_COUNT,
    testing::{START_MS, TestNetwork, create_mixes, find_mix_key},
};
use rand::{SeedableRng, rngs::StdRng};

use super::{
    consensus::{
        candidate::{Candidate, Payload},
        chain::Chain,
    },
    membership::epoch::Epoch,
    pending::pending_pool::ChainView,
    time::Time,
};
use crate::ledger::{Executed, Executor, Ledger, RecordIndex};

/// Solves every record at a difficulty of 4 or less.
pub const TRIVIAL_WORK: Work = Work([0, 1, 2, 3]);
/// Its counters do not increase.
pub const INVALID_WORK: Work = Work([0; 4]);

/// Server 0, at the genesis.
pub struct Fixture {
    pub test: TestNetwork,
    pub epoch: Epoch,
    pub chain: Chain,
    /// The two clocks are years apart, so that a component which confuses them fails its test.
    pub time: Time,
    pub rng: StdRng,
}

impl Fixture {
    pub fn new(server_count: usize) -> Self {
        Self::with_parameters(server_count, Self::create_parameters(2))
    }

    /// Has two mixes, slots of 1 s, and work that [`TRIVIAL_WORK`] meets.
    pub fn create_parameters(mailbox_bits: u8) -> Parameters {
        let settings = SlotSettings { record_difficulty: 4, ..SlotSettings::LOCAL };
        Parameters::new(mailbox_bits).with_mixes(create_mixes(2), settings)
    }

    pub fn with_parameters(server_count: usize, parameters: Parameters) -> Self {
        let schedule = Schedule { start_ms: START_MS, period_ms: 3_600_000 };
        let test = TestNetwork::with_parameters(server_count, parameters, schedule, 1);
        let identity_key = test.servers[0].identity_key.get_public_key();
        let genesis = Arc::new(Ledger::create_genesis(&test.network));
        Self {
            epoch: Epoch::new(test.network.clone(), &identity_key, Some(create_roster_keys(&test))),
            chain: Chain::new(genesis, RecordIndex::default()),
            time: Time {
                now_ms: 1_000_000,
                wall_ms: START_MS + 2000,
                timeouts: Timeouts { round_trip: Duration::from_millis(100) },
            },
            rng: StdRng::seed_from_u64(2),
            test,
        }
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        self.time.now_ms += duration_ms;
        self.time.wall_ms += duration_ms;
    }

    pub fn get_key(&self, index: u16) -> PeerKey {
        self.test.servers[usize::from(index)].identity_key.get_public_key()
    }

    pub fn get_view(&self) -> ChainView<'_> {
        ChainView { epoch: &self.epoch, chain: &self.chain, time: &self.time }
    }

    /// Returns records with valid work for mailbox 0.
    pub fn create_submissions(&mut self, count: usize) -> Vec<Submission> {
        let terms = self.epoch.network.get_work_terms_at(self.time.wall_ms).unwrap();
        let records = self.create_records(terms.period, terms.expiry_s, count).into_iter();
        records.map(|(log, record)| Submission { log, record, work: Some(TRIVIAL_WORK) }).collect()
    }

    /// Returns the fewest groups of `slot` that hold `record_count` records for mailbox 0. Slots 0
    /// and 1 have ended at the start, and have different exits.
    pub fn create_groups(&mut self, slot: u64, record_count: usize) -> Vec<Arc<RecordGroup>> {
        let slot = self.epoch.network.get_slot(slot).unwrap();
        let records = self.create_records(slot.period, slot.expiry_s, record_count);
        self.sign_groups(slot.number, &records)
    }

    pub fn sign_groups(&self, slot: u64, records: &[(LogId, Record)]) -> Vec<Arc<RecordGroup>> {
        let network = &self.epoch.network;
        let key = find_mix_key(&network.get_slot(slot).unwrap().exit);
        let sign_group =
            |records: &[_]| RecordGroup::sign(network, slot, records.to_vec(), &key).into();
        records.chunks(MAX_GROUP_RECORD_COUNT).map(sign_group).collect()
    }

    /// Returns a record whose work is verified.
    pub fn create_candidate(&mut self) -> Candidate {
        let submission = self.create_submissions(1).remove(0);
        self.verify_payload(submission)
    }

    pub fn verify_payload(&self, payload: impl Into<Payload>) -> Candidate {
        let mut candidate = Candidate::new(payload);
        assert!(candidate.verify_proof(&self.epoch.network, &Default::default()));
        candidate
    }

    fn create_records(&mut self, period: u32, expiry_s: u32, count: usize) -> Vec<(LogId, Record)> {
        let log = LogId { period, mailbox: 0 };
        (0..count)
            .map(|_| (log, Record::create_cover(&G1Bytes([0; 48]), expiry_s, &mut self.rng)))
            .collect()
    }

    /// Returns a block at the wall time whose header is right. Proofs and replays are not checked.
    pub fn build_block(
        &self,
        parent: &Ledger,
        view: u64,
        submissions: Vec<Submission>,
    ) -> Arc<Executed> {
        self.build_block_with_body(parent, view, Body { submissions, ..Body::default() })
    }

    pub fn build_block_with_body(&self, parent: &Ledger, view: u64, body: Body) -> Arc<Executed> {
        let time_ms = self.time.wall_ms.max(parent.time_ms + 1);
        let mut executor = Executor::new(&self.epoch.network, parent, view, time_ms).unwrap();
        for submission in &body.submissions {
            let candidate = Candidate::new(submission.clone());
            executor.add_record(submission, candidate.get_key(), candidate.hashes[0].leaf).unwrap();
        }
        for group in &body.groups {
            let candidate = Candidate::new(group.clone());
            executor
                .add_group(group, candidate.get_key(), &candidate.hashes, |_, _| false)
                .unwrap();
        }
        Arc::new(executor.build_block(body).unwrap())
    }

    /// Returns `count` empty blocks after the committed one, in consecutive views.
    pub fn build_branch(&self, count: usize) -> Vec<Arc<Executed>> {
        let mut parent = self.chain.get_committed().clone();
        let build_next = |_| {
            let executed = self.build_block(&parent, parent.view + 1, Vec::new());
            parent = executed.ledger.clone();
            executed
        };
        (0..count).map(build_next).collect()
    }

    /// Returns the slot that `executed` was built for, with server 1 as its leader.
    pub fn create_slot(&self, executed: &Executed) -> Slot {
        let header = &executed.block.header;
        Slot { view: header.view, leader: self.get_key(1), parent: header.parent }
    }

    /// Returns a valid change to `parameters` that expires at `expiry_ms`.
    pub fn create_change(&self, parameters: Parameters, expiry_ms: Option<u64>) -> Box<Change> {
        let proposal = Proposal {
            network_id: *self.test.network.get_id(),
            epoch: self.epoch.number + 1,
            attempt: Digest([0; 32]),
            expiry_ms,
            parameters,
            descriptors: None,
        };
        Box::new(Change::create_approved(proposal, &self.test.servers))
    }

    /// Returns a block that ends epoch 0 with a change to `parameters`.
    pub fn build_last_block(&self, parameters: Parameters) -> Arc<Executed> {
        let change = Some(self.create_change(parameters, Some(self.time.wall_ms + 60_000)));
        self.build_block_with_body(
            self.chain.get_committed(),
            1,
            Body { change, ..Body::default() },
        )
    }

    /// Returns the epoch that follows `last_block`.
    pub fn create_next_epoch(&self, last_block: &Executed) -> Epoch {
        let checkpoint = self.test.certify(last_block.block.header.clone());
        let config = last_block.next_config.clone().unwrap();
        let mut network = self.test.network.clone();
        network.add_transition(EpochTransition { checkpoint, config }).unwrap();
        Epoch::new(network, &self.get_key(0), Some(create_roster_keys(&self.test)))
    }

    pub fn get_parameters(&self) -> Parameters {
        self.epoch.network.get_config().parameters.clone()
    }
}

pub fn create_roster_keys(test: &TestNetwork) -> RosterKeys {
    let server = &test.servers[0];
    RosterKeys { signing_key: server.signing_key.clone(), share: server.share.into() }
}

/// Keeps what a server sends, and whom it blocks.
#[derive(Default)]
pub struct RecordingSender {
    pub messages: Mutex<Vec<(Channel, PeerKey, Bytes)>>,
    pub blocked_peers: Mutex<Vec<PeerKey>>,
    pub is_transferring: AtomicBool,
}

impl PeerSender for RecordingSender {
    fn send(&self, channel: Channel, recipients: &[PeerKey], bytes: Bytes) {
        self.messages.lock().extend(recipients.iter().map(|&key| (channel, key, bytes.clone())));
    }

    fn track_roster(&self, _roster: &Roster) {}

    fn is_transferring(&self, _peer: &PeerKey) -> bool {
        self.is_transferring.load(Relaxed)
    }

    fn block_peer(&self, peer: &PeerKey) {
        self.blocked_peers.lock().push(*peer);
    }
}
