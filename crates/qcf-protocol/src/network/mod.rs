//! What a party knows of a network: its genesis, every configuration since, and its relays.

mod chain;
mod delta;
mod file;
mod transition;

use std::{
    collections::HashSet,
    io::{self, Read, Write},
    sync::{Arc, Mutex, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    CryptoError, Digest, ed25519,
    hash::{encode_labeled, hash_labeled},
    ibe::MasterPublicKey,
    multisig,
};
use serde::{Deserialize, Serialize};

pub use self::{
    delta::ConfigDelta,
    file::NetworkFile,
    transition::{CompactTransition, EpochTransition, Transition},
};
use crate::{
    Address, Checkpoint, Layout, MailboxSelector, Parameters, Roster, Schedule, Signers,
    SlotHistory, VerifyError,
    codec::read_value,
    constants::{
        MAX_MAILBOX_BITS, MAX_SERVER_COUNT, MIN_PERIOD_MS, MIN_SERVER_COUNT, SLOT_LIFETIME_MS,
    },
    endpoint::{extract_https_endpoint, require_relay_address},
    error::{Field, require, require_equal, require_range},
    parameters::find_layout,
    slot::SlotTable,
};

/// The roster and parameters of one epoch. Every change starts a new epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub epoch: u64,
    pub parameters: Parameters,
    pub roster: Roster,
    /// Empty, and not encoded, with parameters of version 1.
    #[serde(default, skip_serializing_if = "SlotHistory::is_empty")]
    pub slot_history: SlotHistory,
}

/// The founding state of a network. Its hash is the network id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// No change can shrink the anonymity set beyond this.
    pub max_mailbox_bits: u8,
    pub schedule: Schedule,
    pub config: Config,
}

/// A relay. It is trusted only not to collude with a server, so it is no part of the network id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayEntry {
    /// An `https` URL, whose certificate an authority has issued, or `host:port`, whose certificate
    /// `key` signs.
    pub address: String,
    /// The key that signs the relay's greeting.
    pub key: ed25519::PublicKey,
}

/// A genesis and a verified chain of configurations. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Network {
    id: Digest,
    genesis: Arc<Genesis>,
    master_public_key: MasterPublicKey,
    /// The latest configuration. An earlier one exists only as a delta and the fields of [`Epoch`].
    config: Arc<Config>,
    epochs: Vec<Arc<Epoch>>,
    relays: Vec<RelayEntry>,
    file_relays: Arc<[RelayEntry]>,
    /// The last epoch of the network file, whose list of relays already reflects that epoch.
    file_epoch: u64,
}

/// What outlives an epoch. Its memory follows the size of the change that started it.
#[derive(Debug)]
pub(crate) struct Epoch {
    pub number: u64,
    config_digest: Digest,
    /// Epoch 0 has none.
    transition: Option<CompactTransition>,
    roster: Arc<EpochRoster>,
    pub layouts: Vec<Layout>,
    /// The [offer horizon](Network::get_offer_horizon_ms) of the block before it, if the servers mix in it.
    /// No sender of an earlier epoch has a slot that ends later.
    pub horizon_ms: Option<u64>,
    slot_table: Arc<SlotTable>,
    /// The longest slot of this epoch and of all before it.
    max_slot_s: u32,
    /// The digests of the valid rosters that changes of this epoch have named. Each took a quorum of
    /// approvals and a whole ceremony, so no sender can grow the set.
    valid_next_rosters: Mutex<HashSet<Digest>>,
}

#[derive(Debug)]
struct EpochRoster {
    roster: Roster,
    signing_keys: OnceLock<Result<Vec<multisig::PublicKey>, CryptoError>>,
}

impl RelayEntry {
    pub fn validate(&self) -> Result<(), VerifyError> {
        require_relay_address(&self.address)?;
        Ok(self.key.validate()?)
    }

    pub fn has_url(&self) -> bool {
        self.address.starts_with("https://")
    }

    pub fn get_url(&self) -> String {
        if self.has_url() { self.address.clone() } else { format!("https://{}/", self.address) }
    }

    /// Returns the `host:port` to connect to.
    pub fn get_endpoint(&self) -> String {
        extract_https_endpoint(&self.address).unwrap_or_else(|| self.address.clone())
    }
}

impl Config {
    pub fn create_genesis(parameters: Parameters, roster: Roster) -> Self {
        Self { epoch: 0, parameters, roster, slot_history: SlotHistory::default() }
    }

    pub fn compute_digest(&self) -> Digest {
        hash_labeled("qcf-v1-config", self)
    }
}

impl BorshSerialize for Config {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { epoch, parameters, roster, slot_history } = self;
        borsh::to_writer(&mut *writer, &(epoch, parameters, roster))?;
        if parameters.is_legacy() { Ok(()) } else { borsh::to_writer(writer, slot_history) }
    }
}

impl BorshDeserialize for Config {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (epoch, parameters, roster): (_, Parameters, _) = read_value(reader)?;
        let slot_history =
            if parameters.is_legacy() { SlotHistory::default() } else { read_value(reader)? };
        Ok(Self { epoch, parameters, roster, slot_history })
    }
}

impl Network {
    /// Trusts `genesis`, and checks only what later code relies on. Its founders ran
    /// [`Roster::validate`].
    pub fn new(genesis: Genesis, relays: Vec<RelayEntry>) -> Result<Self, VerifyError> {
        require_range(Field::MaxMailboxBits, genesis.max_mailbox_bits, 0..=MAX_MAILBOX_BITS)?;
        require_range(Field::PeriodLength, genesis.schedule.period_ms, MIN_PERIOD_MS..=u64::MAX)?;
        let master_key_bytes =
            genesis.config.roster.polynomial.first().ok_or(VerifyError::EmptyPolynomial)?;
        let config = Arc::new(genesis.config.clone());
        let mut network = Self {
            id: hash_labeled("qcf-v1-genesis", &genesis),
            master_public_key: MasterPublicKey::decode(master_key_bytes)?,
            genesis: Arc::new(genesis),
            config: config.clone(),
            epochs: Vec::new(),
            file_relays: relays.as_slice().into(),
            relays,
            file_epoch: 0,
        };
        require_equal(Field::Epoch, config.epoch, 0)?;
        network.check_config(&config)?;
        let epoch = Epoch::new(network.get_schedule(), &config, config.compute_digest(), None);
        network.epochs.push(Arc::new(epoch));
        Ok(network)
    }

    pub fn get_id(&self) -> &Digest {
        &self.id
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn get_schedule(&self) -> &Schedule {
        &self.genesis.schedule
    }

    pub fn get_master_public_key(&self) -> &MasterPublicKey {
        &self.master_public_key
    }

    /// Returns the relays of the network file, or of the latest change of relays after that file.
    pub fn get_relays(&self) -> &[RelayEntry] {
        &self.relays
    }

    /// Returns the relays of the network file that a later change has removed. They are good for
    /// transitions only, which verify themselves.
    pub fn list_former_relays(&self) -> Vec<RelayEntry> {
        self.file_relays.iter().filter(|relay| !self.relays.contains(relay)).cloned().collect()
    }

    /// Returns the latest known configuration.
    pub fn get_config(&self) -> &Config {
        &self.config
    }

    pub fn get_config_digest(&self, epoch: u64) -> Result<Digest, VerifyError> {
        Ok(self.get_epoch(epoch)?.config_digest)
    }

    pub fn get_roster(&self, epoch: u64) -> Result<&Roster, VerifyError> {
        Ok(&self.get_epoch(epoch)?.roster.roster)
    }

    /// Returns how far the expiry of a record of any known epoch may lie ahead of its block's time.
    pub fn get_max_record_lifetime_ms(&self) -> u64 {
        match self.config.parameters.is_legacy() {
            true => self.get_schedule().get_max_lifetime_ms(),
            false => SLOT_LIFETIME_MS + u64::from(self.get_latest_epoch().max_slot_s) * 1000,
        }
    }

    /// Returns the layout of `period` in the last epoch up to `last_epoch` that began before its deletion.
    /// No change alters the mailboxes of a retained period, but a later one may drop or replace them.
    pub(crate) fn get_period_layout(&self, last_epoch: u64, period: u32) -> &Layout {
        let retains_period = |checkpoint: &Checkpoint| {
            checkpoint.header.get_first_period(self.get_schedule()) <= period
        };
        let epoch = (self.epochs.iter())
            .rfind(|it| it.number <= last_epoch && it.get_checkpoint().is_none_or(retains_period));
        find_layout(&epoch.expect("epoch 0 precedes every deletion").layouts, period)
    }

    /// Oldest first. A table has no terms for slots that had expired when its epoch began.
    pub(crate) fn list_slot_tables(&self) -> impl DoubleEndedIterator<Item = &SlotTable> {
        self.epochs.iter().map(|epoch| &*epoch.slot_table)
    }

    /// Returns the layouts of each epoch with the time of the block before it, or 0.
    pub(crate) fn list_epoch_starts(&self) -> impl DoubleEndedIterator<Item = (u64, &[Layout])> {
        self.epochs.iter().map(|it| (it.get_start_ms(), &*it.layouts))
    }

    pub(crate) fn get_epochs(&self) -> &[Arc<Epoch>] {
        &self.epochs
    }

    /// Returns the IBE identity of `address` in `period`.
    pub fn encode_identity(&self, period: u32, address: &Address) -> Vec<u8> {
        encode_labeled("qcf-v1-identity", &(self.id, period, address))
    }

    /// Returns the IBE identity whose key shares are public. No record is encrypted to it.
    pub fn encode_probe_identity(&self) -> Vec<u8> {
        encode_labeled("qcf-v2-probe-identity", &self.id)
    }

    /// The hash never depends on the period: the intersection of changing mailboxes would name a
    /// user.
    pub fn select_mailbox(&self, address: &Address) -> MailboxSelector {
        let hash = hash_labeled("qcf-v1-mailbox", &(self.id, address));
        MailboxSelector { address: Some(address.clone()), ..MailboxSelector::from_hash(hash) }
    }

    /// Returns the signing keys of the roster of `epoch`, by index. They are decoded once.
    pub fn get_signing_keys(&self, epoch: u64) -> Result<&[multisig::PublicKey], VerifyError> {
        let EpochRoster { roster, signing_keys } = &*self.get_epoch(epoch)?.roster;
        let decode_keys =
            || roster.members.iter().map(|member| member.signing_key.decode()).collect();
        Ok(signing_keys.get_or_init(decode_keys).as_ref().map_err(|error| *error)?)
    }

    /// Verifies that `signers` are a quorum of the roster of `epoch` and all signed `message`.
    pub fn verify_quorum(
        &self,
        epoch: u64,
        signers: Signers,
        message: &[u8],
        signature: &multisig::Signature,
    ) -> Result<(), VerifyError> {
        self.check_quorum(epoch, signers)?;
        self.verify_signers(epoch, signers, message, signature)
    }

    /// Verifies that `signers` are in the roster of `epoch` and all signed `message`.
    pub fn verify_signers(
        &self,
        epoch: u64,
        signers: Signers,
        message: &[u8],
        signature: &multisig::Signature,
    ) -> Result<(), VerifyError> {
        let keys = self.get_signing_keys(epoch)?;
        let get_key = |index| {
            keys.get(usize::from(index))
                .ok_or(VerifyError::UnknownServer { index, server_count: keys.len() })
        };
        let signer_keys = signers.iter().map(get_key).collect::<Result<Vec<_>, _>>()?;
        Ok(multisig::verify(signer_keys, message, signature)?)
    }

    pub(crate) fn check_id(&self, actual: Digest) -> Result<(), VerifyError> {
        require(actual == self.id, VerifyError::WrongNetwork { actual, expected: self.id })
    }

    /// Checks only the number of `signers`.
    pub(crate) fn check_quorum(&self, epoch: u64, signers: Signers) -> Result<(), VerifyError> {
        let (count, required) = (signers.get_count(), self.get_roster(epoch)?.get_quorum());
        if count < required {
            return Err(VerifyError::TooFewSigners { count, required });
        }
        Ok(())
    }

    /// Checks what a client checks of the configuration that follows the latest known one.
    pub(crate) fn check_next_config(&self, config: &Config) -> Result<(), VerifyError> {
        require_equal(Field::Epoch, config.epoch, self.config.epoch + 1)?;
        self.check_config(config)
    }

    /// Like [`Self::check_next_config`], whatever the epoch of `config` is.
    fn check_config(&self, config: &Config) -> Result<(), VerifyError> {
        let roster = &config.roster;
        require_range(
            Field::ServerCount,
            roster.members.len(),
            MIN_SERVER_COUNT..=MAX_SERVER_COUNT,
        )?;
        require(
            roster.polynomial.first() == self.genesis.config.roster.polynomial.first(),
            VerifyError::MasterKeyChanged { epoch: config.epoch },
        )?;
        let has_slots = !self.config.parameters.is_legacy();
        require(
            !config.parameters.is_legacy() || (!has_slots && config.slot_history.is_empty()),
            VerifyError::LegacyAfterSlots { epoch: config.epoch },
        )?;
        config.parameters.validate(self.genesis.max_mailbox_bits)?;
        self.get_schedule().check_slot_length(config.parameters.slot_s)
    }

    /// Calls [`Roster::validate`] unless `roster` has passed it in the latest epoch.
    pub(crate) fn validate_next_roster(&self, roster: &Roster) -> Result<(), VerifyError> {
        let digests = &self.get_latest_epoch().valid_next_rosters;
        let digest = roster.compute_digest();
        if !digests.lock().is_ok_and(|digests| digests.contains(&digest)) {
            roster.validate()?;
            if let Ok(mut digests) = digests.lock() {
                digests.insert(digest);
            }
        }
        Ok(())
    }

    fn get_epoch(&self, epoch: u64) -> Result<&Epoch, VerifyError> {
        let index = self.epochs.binary_search_by_key(&epoch, |it| it.number);
        index.map(|index| &*self.epochs[index]).map_err(|_| VerifyError::UnknownEpoch(epoch))
    }

    fn get_latest_epoch(&self) -> &Epoch {
        &self.epochs[self.epochs.len() - 1]
    }
}
