//! A [`Client`] with a temporary profile on a [`Simulation`].

use std::{
    ops::Deref,
    sync::{Arc, mpsc},
};

use qcf_crypto::ed25519;
use qcf_protocol::{
    LogId, Record, Submission,
    constants::RECORD_SIZE,
    registration::{Claim, Notice, to_seconds},
};
use tempfile::TempDir;

use super::simulation::Simulation;
use crate::{
    Address, Client, Credential, Draft, FetchOptions, FetchReport, Freshness, Note, Outcome,
    Profile, Recipient, SendReport,
};

pub const DAY_MS: u64 = 24 * 3600 * 1000;
pub const PERIOD_MS: u64 = 30 * DAY_MS;

pub struct User {
    client: Client,
    pub directory: TempDir,
    simulation: Arc<Simulation>,
}

pub fn get_ada() -> Address {
    Address::parse("ada@news.example").unwrap()
}

pub fn get_bob() -> Address {
    Address::parse("bob@firm.example").unwrap()
}

pub fn create_note(text: &str) -> Note {
    Note::new(text).unwrap()
}

/// Returns an anonymous request to [`get_ada`].
pub fn create_draft(note: &str) -> Draft {
    Draft::new(Recipient::Address { address: get_ada().as_str().to_owned(), is_named: false }, note)
}

pub fn list_notes(report: &FetchReport) -> Vec<&str> {
    report.messages.iter().map(|message| message.note.as_str()).collect()
}

/// Occupies the only decryption thread of `client` until the result is dropped.
pub fn block_decryption(client: &Client) -> mpsc::Sender<()> {
    let (release_sender, release_receiver) = mpsc::channel::<()>();
    let (blocked_sender, blocked_receiver) = mpsc::channel();
    client.get_decryptor().unwrap().spawn_job(move || {
        blocked_sender.send(()).unwrap();
        let _ = release_receiver.recv();
    });
    blocked_receiver.recv().unwrap();
    release_sender
}

impl Simulation {
    /// Appends records whose point is invalid, so that a trial costs no pairing.
    pub fn add_invalid_records(&self, log: LogId, count: usize) {
        let ledger = &mut self.lock().ledger;
        let expiry_s = ledger.network.get_schedule().choose_expiry_s(ledger.time_ms);
        let mut record = Record([0xff; RECORD_SIZE]);
        record.0[..4].copy_from_slice(&expiry_s.to_le_bytes());
        ledger.logs.entry(log).or_default().extend(std::iter::repeat_n(record, count));
    }

    pub fn get_log(&self, address: &Address) -> LogId {
        let ledger = &self.lock().ledger;
        let period = ledger.network.get_schedule().get_period(ledger.time_ms);
        let layout = ledger.network.get_config().parameters.get_layout(period);
        LogId { period, mailbox: layout.get_mailbox(&ledger.network.select_mailbox(address)) }
    }

    /// Returns what a registration yields, without its notice.
    pub fn issue_credential(&self, address: &Address) -> Credential {
        let ledger = &self.lock().ledger;
        let device_key = ed25519::SigningKey::generate(&mut rand::rng());
        let claim = Claim {
            scope: Default::default(),
            address: address.clone(),
            device_key: device_key.get_public_key(),
            time_s: to_seconds(ledger.time_ms),
        };
        let network = &ledger.network;
        let extract_key = |period| (period, ledger.extract_key(period, address));
        Credential {
            address: address.clone(),
            device_key,
            certificate: ledger.certify_claim(&claim, &claim.encode_sender_message(network)),
            keys: claim.get_periods(network).map(extract_key).collect(),
            generation_keys: Vec::new(),
            archive_keys: claim.list_archives(network).map(extract_key).collect(),
        }
    }

    pub fn post_notice(&self, address: &Address, credential: &Credential) {
        let period = self.get_log(address).period;
        let ledger = &mut self.lock().ledger;
        let expiry_s = ledger.network.get_schedule().choose_expiry_s(ledger.time_ms);
        let claim = credential.certificate.get_claim(&credential.address);
        let certificate =
            ledger.certify_claim(&claim, &claim.encode_token_message(&ledger.network));
        let notice =
            Notice::new(certificate, &credential.device_key, Default::default(), rand::random());
        let Submission { log, record, .. } =
            notice.create_submission(&ledger.network, address, period, expiry_s);
        ledger.logs.entry(log).or_default().push(record);
    }
}

impl User {
    pub fn new(simulation: &Arc<Simulation>) -> Self {
        Self::open(simulation, tempfile::tempdir().unwrap())
    }

    pub fn open(simulation: &Arc<Simulation>, directory: TempDir) -> Self {
        Self {
            client: open_client(simulation, &directory),
            directory,
            simulation: simulation.clone(),
        }
    }

    pub fn register(simulation: &Arc<Simulation>, address: &Address) -> Self {
        let user = Self::new(simulation);
        user.store_credential(&simulation.issue_credential(address));
        user
    }

    pub fn store_credential(&self, credential: &Credential) {
        self.get_profile().store_credential(&self.simulation.initial_network, credential).unwrap();
    }

    /// Returns the client of another process on the same profile.
    pub fn reopen(&self) -> Client {
        open_client(&self.simulation, &self.directory)
    }

    pub async fn send_saved(&self, address: &Address, text: &str) -> SendReport {
        let report = self.send(address, &create_note(text)).await.unwrap();
        assert!(matches!(report.outcome, Outcome::Saved(_)), "{report:?}");
        report
    }

    pub async fn fetch_all(&self) -> FetchReport {
        self.fetch(&FetchOptions::default()).await.unwrap()
    }

    pub async fn fetch_fresh(&self) -> FetchReport {
        let report = self.fetch_all().await;
        assert_eq!(report.freshness, Freshness::Fresh);
        report
    }
}

impl Deref for User {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

fn open_client(simulation: &Arc<Simulation>, directory: &TempDir) -> Client {
    Client::new(simulation.create_core(), Profile::open(directory, None).unwrap())
        .unwrap()
        .with_thread_count(2)
}
