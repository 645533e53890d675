//! Builds valid histories on a network whose keys the test holds, so that a test can forge
//! anything.

use std::collections::BTreeMap;

use qcf_crypto::{ed25519, ibe::Ephemeral, multisig};
use qcf_protocol::{
    Address, Checkpoint, HeadProof, LogId, MailboxQuery, Nonce, NonceProof, Record, VoteSubject,
    merkle::compute_root,
    registration::{Claim, Notice, OwnershipCertificate, to_seconds},
    testing::{START_MS, TestNetwork},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    check::{
        check_history,
        verdict::{Promise, Status, Verdicts},
    },
    history::*,
    trace::{Action, Header},
};

pub const SERVER_COUNT: usize = 4;
const MIX_COUNT: usize = 4;
/// Each call lasts this long, and the next starts when it ends.
const CALL_MS: u64 = 10;

/// Entries that a test may edit before [`Self::check`] writes them.
pub struct History {
    pub network: TestNetwork,
    pub run: Run,
    pub checkpoints: BTreeMap<CheckpointId, Checkpoint>,
    pub sends: Vec<SendEntry>,
    pub fetches: Vec<FetchEntry>,
    pub registrations: Vec<RegisterEntry>,
    pub servers: Vec<ServerEntry>,
    pub logs: Vec<LogEntry>,
    pub others: Vec<Entry>,
    address: Address,
    messages: Vec<DecryptedMessage>,
    rng: StdRng,
}

impl History {
    /// A registration, then three sends each followed by a fetch, then the dump.
    pub fn create_valid() -> Self {
        let mut history = Self::new();
        history.add_registration();
        for _ in 0..3 {
            history.add_send();
            history.add_fetch();
        }
        history.dump_logs();
        history
    }

    pub fn new() -> Self {
        Self::with_network(TestNetwork::with_mixes(SERVER_COUNT, 1, MIX_COUNT, 7))
    }

    pub fn with_network(network: TestNetwork) -> Self {
        let run = Run {
            version: HISTORY_VERSION,
            trace: Header { nodes: SERVER_COUNT, users: 1, ..Header::default() },
            network: network.network.to_toml(),
            start_unix_ms: START_MS,
            restore_us: 100_000_000,
            restore_error: None,
            final_height: 1,
            added_round_trip_ms: 0,
            relay_delay_ms: 0,
            mix_faults_ms: Vec::new(),
        };
        let mut history = Self {
            network,
            run,
            checkpoints: BTreeMap::new(),
            sends: Vec::new(),
            fetches: Vec::new(),
            registrations: Vec::new(),
            servers: Vec::new(),
            logs: Vec::new(),
            others: Vec::new(),
            address: Address::parse("user0@example.org").unwrap(),
            messages: Vec::new(),
            rng: StdRng::seed_from_u64(1),
        };
        history.advance_time(10_000);
        history
    }

    pub fn get_log(&self) -> LogId {
        let network = &self.network.network;
        let layout = network.get_config().parameters.get_layout(0);
        LogId { period: 0, mailbox: layout.get_mailbox(&network.select_mailbox(&self.address)) }
    }

    pub fn get_time_ms(&self) -> i64 {
        (self.network.time_ms - START_MS) as i64
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        self.network.time_ms += duration_ms;
    }

    pub fn add_send(&mut self) {
        let (call, record) = (self.create_call(), self.create_record());
        let note_digest = digest_note(&record.0);
        let (log, receipt) = (self.get_log(), self.append_record(record));
        let position = receipt.position;
        self.messages.push(DecryptedMessage { log, position, is_notice: false, note_digest });
        let (start_us, record, note_digest) = (call.start_us, Encoded(record), Some(note_digest));
        self.sends.push(SendEntry {
            call,
            submission: Some(SubmissionEvidence {
                start_us,
                log,
                record,
                note_digest,
                upload: None,
            }),
            outcome: SendOutcome::Saved,
            receipt: Some(receipt),
            resolution: None,
        });
    }

    /// Adds a send whose record is in no log.
    pub fn add_unsaved_send(&mut self, outcome: SendOutcome) {
        let (call, record) = (self.create_call(), Encoded(self.create_record()));
        let (start_us, log) = (call.start_us, self.get_log());
        let submission =
            Some(SubmissionEvidence { start_us, log, record, note_digest: None, upload: None });
        self.sends.push(SendEntry { call, submission, outcome, receipt: None, resolution: None });
    }

    pub fn add_fetch(&mut self) {
        let (call, log, nonce) = (self.create_call(), self.get_log(), Nonce(self.rng.random()));
        let (checkpoint, head, nonce_proof) = self.create_head(&nonce);
        let leaves: Vec<_> = self.network.logs[&log].iter().map(Record::hash_leaf).collect();
        let (end, records_digest) = (leaves.len() as u64, digest_leaves(&leaves));
        let head = Encoded(head);
        self.fetches.push(FetchEntry {
            outcome: FetchOutcome::Fresh,
            checkpoint: Some(checkpoint),
            is_background: false,
            deferred_us: None,
            attested_nonce: None,
            nonce: Some(Encoded((nonce, nonce_proof))),
            ranges: vec![FetchedRange { log, head, cursor: 0, start: 0, end, records_digest }],
            bytes_received: 0,
            inbox: Some(Inbox { end_us: call.end_us, messages: self.messages.clone() }),
            call,
        });
    }

    pub fn add_registration(&mut self) {
        self.add_registration_signed_by(SERVER_COUNT);
    }

    pub fn add_registration_signed_by(&mut self, signer_count: usize) {
        let (call, network) = (self.create_call(), self.network.network.clone());
        let signing_key = ed25519::SigningKey::generate(&mut self.rng);
        let device_key = signing_key.get_public_key();
        let time_s = to_seconds(self.network.time_ms);
        let claim =
            Claim { address: self.address.clone(), device_key, time_s, scope: Default::default() };
        let tokens: Vec<_> = (self.network.servers[..signer_count].iter())
            .map(|server| server.signing_key.sign(&claim.encode_token_message(&network)))
            .collect();
        let (signature, signers) =
            (multisig::aggregate(&tokens).unwrap(), (0..signer_count as u16).collect());
        let certificate = OwnershipCertificate {
            roster_version: 0,
            device_key,
            time_s,
            signature,
            signers,
            scope: Default::default(),
        };
        let notice = Notice::new(certificate, &signing_key, Default::default(), self.rng.random());
        let record = notice.create_submission(&network, &self.address, 0, time_s).record;
        let notice_receipt = self.append_record(record);
        let (log, position, note_digest) =
            (self.get_log(), notice_receipt.position, digest_note(b""));
        self.messages.push(DecryptedMessage { log, position, is_notice: true, note_digest });
        let credential = Some(CredentialEvidence {
            valid_shares: 3,
            rejected_servers: Vec::new(),
            keys: Encoded(
                claim.get_periods(&network).map(|period| self.issue_key(period)).collect(),
            ),
            notice: Encoded(record),
            notice_receipt,
        });
        self.registrations.push(RegisterEntry { call, credential });
    }

    pub fn issue_key(&self, period: u32) -> (u32, [u8; 96]) {
        (period, *self.network.extract_key(period, &self.address).as_bytes())
    }

    pub fn get_credential(&mut self) -> &mut CredentialEvidence {
        self.registrations[0].credential.as_mut().unwrap()
    }

    pub fn get_records(&mut self) -> &mut Vec<Record> {
        self.network.logs.entry(self.get_log()).or_default()
    }

    pub fn add_fault(&mut self, at_ms: i64, action: Action, servers: &[usize], is_leader: bool) {
        self.others.extend(servers.iter().map(|&server| {
            let (scheduled_us, applied_us) = (at_ms * 1000, at_ms * 1000);
            Entry::Fault(FaultEntry {
                server,
                scheduled_us,
                applied_us,
                action,
                mode: None,
                is_leader,
            })
        }));
    }

    /// `votes` holds pairs of a view of epoch 0 and a subject.
    pub fn add_votes(&mut self, server: usize, votes: &[(u64, VoteSubject)]) {
        let sign = |&(view, subject): &(u64, VoteSubject)| {
            let message = subject.encode_message(self.network.network.get_id(), 0, view);
            let signature = self.network.servers[server].signing_key.sign(&message);
            SignedVote { epoch: 0, view, subject, signature }
        };
        let votes = Encoded(votes.iter().map(sign).collect());
        self.others.push(Entry::Votes(VotesEntry { server, votes }));
    }

    pub fn add_sample(&mut self, at_ms: i64, server: usize, is_active: bool) {
        self.others.push(Entry::Sample(SampleEntry {
            process: ProcessKind::Server,
            index: server,
            at_us: at_ms * 1000,
            pid: 1,
            cpu_ms: 0,
            memory_bytes: 0,
            disk_read_bytes: 0,
            disk_bytes: None,
            audit_cache_bytes: None,
            status: Some(StatusSample { is_active, ..StatusSample::default() }),
        }));
    }

    /// Replaces the server and log lines with the current logs. Server 0 is the reference.
    pub fn dump_logs(&mut self) {
        let create_server = |server| ServerEntry {
            server,
            is_honest: true,
            lie_counts: BTreeMap::new(),
            disk_bytes: 0,
            height: Some(1),
            error: None,
        };
        self.servers = (0..SERVER_COUNT).map(create_server).collect();
        let leaves: Vec<_> = self.get_records().iter().map(Record::hash_leaf).collect();
        let (log, length, root) = (self.get_log(), leaves.len() as u64, compute_root(&leaves));
        let create_log = |server| {
            let leaves = (server == 0).then(|| Encoded(leaves.clone()));
            LogEntry { server, log, length, root, leaves }
        };
        self.logs = (0..SERVER_COUNT).map(create_log).collect();
    }

    pub fn add_checkpoint(&mut self, checkpoint: Checkpoint) -> CheckpointId {
        let id = CheckpointId::compute(&checkpoint);
        self.checkpoints.insert(id, checkpoint);
        id
    }

    pub fn check(self) -> Verdicts {
        let checkpoints = self.checkpoints.into_iter();
        let entries = std::iter::once(Entry::Run(self.run))
            .chain(checkpoints.map(|(id, checkpoint)| Entry::Checkpoint { id, checkpoint }))
            .chain(self.sends.into_iter().map(Entry::Send))
            .chain(self.fetches.into_iter().map(Entry::Fetch))
            .chain(self.registrations.into_iter().map(Entry::Register))
            .chain(self.servers.into_iter().map(Entry::Server))
            .chain(self.logs.into_iter().map(Entry::Log))
            .chain(self.others);
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, entries.flat_map(|entry| entry.encode_line()).collect::<Vec<_>>())
            .unwrap();
        check_history(file.path()).unwrap()
    }

    fn create_call(&mut self) -> Call {
        let start_us = self.get_time_ms() * 1000;
        self.advance_time(CALL_MS);
        let (address, end_us) = (self.address.as_str().to_owned(), self.get_time_ms() * 1000 - 1);
        Call { address, scheduled_us: start_us, start_us, end_us, ..Call::default() }
    }

    pub fn create_record(&mut self) -> Record {
        Record::create_cover(&Ephemeral::generate(&mut self.rng).get_point(), 0, &mut self.rng)
    }

    fn create_head(&mut self, nonce: &Nonce) -> (CheckpointId, HeadProof, NonceProof) {
        let (mut heads, proof) =
            self.network.create_heads(nonce, &MailboxQuery(vec![self.get_log()]));
        (self.add_checkpoint(heads.checkpoint), heads.proofs.remove(0), proof)
    }

    fn append_record(&mut self, record: Record) -> ReceiptEvidence {
        let (log, position) = (self.get_log(), self.get_records().len() as u64);
        self.get_records().push(record);
        let (checkpoint, head, _) = self.create_head(&Nonce([0; 32]));
        let path = self.network.create_page(log, position + 1, position..position + 1).proof;
        let inclusion = InclusionEvidence::Log { head: Encoded(head), path: Encoded(path) };
        ReceiptEvidence { checkpoint, log, position, inclusion }
    }
}

pub fn get_status(verdicts: &Verdicts, promise: Promise) -> Status {
    verdicts.verdicts.iter().find(|verdict| verdict.promise == promise).unwrap().status
}
