//! What a party knows of a network: its genesis, every configuration since, and its relays.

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

use crate::{
    Address, Checkpoint, FormatError, MailboxSelector, Parameters, Roster, Schedule, Signers,
    SlotHistory, VerifyError,
    codec::{parse_toml_of_versions, read_value, to_malformed},
    constants::{
        MAX_MAILBOX_BITS, MAX_SERVER_COUNT, MIN_PERIOD_MS, MIN_SERVER_COUNT, SLOT_LIFETIME_MS,
    },
    endpoint::require_endpoint,
    error::{Field, require, require_digest, require_equal, require_range},
    slot::SlotTable,
};

/// Of a file whose parameters all have version 1.
const LEGACY_FILE_VERSION: u32 = 1;
const NETWORK_FILE_VERSION: u32 = 2;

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

/// One transition of the chain of changes: a configuration, and the last checkpoint of the epoch before
/// it, which commits to it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochTransition {
    pub checkpoint: Checkpoint,
    pub config: Config,
}

/// A relay. It is trusted only not to collude with a server, so it is no part of the network id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayEntry {
    /// `host:port`.
    pub address: String,
    /// The relay's TLS key.
    pub key: ed25519::PublicKey,
}

/// A genesis and a verified chain of configurations. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Network {
    id: Digest,
    genesis: Arc<Genesis>,
    master_public_key: MasterPublicKey,
    epochs: Vec<Arc<Epoch>>,
    relays: Vec<RelayEntry>,
    file_relays: Arc<[RelayEntry]>,
    /// The last epoch of the network file, whose list of relays already reflects that epoch.
    file_epoch: u64,
}

#[derive(Debug)]
struct Epoch {
    config: Config,
    slot_table: SlotTable,
    /// The checkpoint of the transition; epoch 0 has none.
    checkpoint: Option<Checkpoint>,
    /// Shared with the epoch before, if that has the same roster.
    signing_keys: Arc<OnceLock<Result<Vec<multisig::PublicKey>, CryptoError>>>,
    /// The digests of the valid rosters that changes of this epoch have named. Each took a quorum of
    /// approvals and a whole ceremony, so no sender can grow the set.
    valid_next_rosters: Mutex<HashSet<Digest>>,
}

/// A network file that is parsed and not yet verified.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkFile {
    version: u32,
    network_id: Digest,
    #[serde(default)]
    relays: Vec<RelayEntry>,
    genesis: Genesis,
    #[serde(default)]
    links: Vec<EpochTransition>,
}

impl RelayEntry {
    pub fn validate(&self) -> Result<(), VerifyError> {
        require_endpoint(Field::RelayAddress, &self.address)?;
        Ok(self.key.validate()?)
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

impl NetworkFile {
    pub fn parse(text: &str) -> Result<Self, FormatError> {
        parse_toml_of_versions(text, &[LEGACY_FILE_VERSION, NETWORK_FILE_VERSION])
    }

    pub fn get_claimed_id(&self) -> &Digest {
        &self.network_id
    }

    /// `trusted_transitions` must be [`Network::list_transitions`] of a network with the claimed id, as the caller
    /// has stored them. They are added without a check of their signatures, which takes a phone about
    /// 20 ms for each transition.
    pub fn verify(self, trusted_transitions: Vec<EpochTransition>) -> Result<Network, FormatError> {
        let mut network = Network::new(self.genesis, self.relays).map_err(to_malformed)?;
        if network.id != self.network_id {
            return Err(to_malformed("the genesis does not hash to network_id"));
        }
        network.file_epoch = self.links.last().map_or(0, |transition| transition.config.epoch);
        for transition in trusted_transitions {
            network
                .push_epoch(transition.config, Some(transition.checkpoint))
                .map_err(to_malformed)?;
        }
        for transition in self.links {
            let epoch = transition.config.epoch;
            if network.get_config_at(epoch).is_ok_and(|known| *known != transition.config) {
                return Err(to_malformed(format!(
                    "epoch {epoch} differs from its verified configuration"
                )));
            }
            network.add_transition(transition).map_err(to_malformed)?;
        }
        Ok(network)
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
        let mut network = Self {
            id: hash_labeled("qcf-v1-genesis", &genesis),
            master_public_key: MasterPublicKey::decode(master_key_bytes)?,
            genesis: Arc::new(genesis),
            epochs: Vec::new(),
            file_relays: relays.as_slice().into(),
            relays,
            file_epoch: 0,
        };
        network.push_epoch(network.genesis.config.clone(), None)?;
        Ok(network)
    }

    /// Reads a network file.
    pub fn parse(text: &str) -> Result<Self, FormatError> {
        NetworkFile::parse(text)?.verify(Vec::new())
    }

    /// Returns the text of the network file.
    pub fn to_toml(&self) -> String {
        let is_legacy = self.get_config().parameters.is_legacy();
        let file = NetworkFile {
            version: if is_legacy { LEGACY_FILE_VERSION } else { NETWORK_FILE_VERSION },
            network_id: self.id,
            relays: self.relays.clone(),
            genesis: Genesis::clone(&self.genesis),
            links: self.list_transitions(),
        };
        toml::to_string(&file).expect("every field has a TOML form")
    }

    /// Verifies and adds the transition to the next epoch. A transition to a known epoch changes nothing.
    pub fn add_transition(&mut self, transition: EpochTransition) -> Result<(), VerifyError> {
        if transition.config.epoch <= self.get_config().epoch {
            return Ok(());
        }
        let header = transition.checkpoint.clone().verify(self)?.get_header().clone();
        require_equal(Field::HeaderEpoch, header.epoch, self.get_config().epoch)?;
        require_digest(
            Field::ConfigDigest,
            transition.config.compute_digest(),
            header.config_digest,
        )?;
        self.push_epoch(transition.config, Some(transition.checkpoint))
    }

    /// Returns the transition that starts `epoch`.
    pub fn get_transition(&self, epoch: u64) -> Option<EpochTransition> {
        let epoch = self.get_epoch(epoch).ok()?;
        Some(EpochTransition {
            checkpoint: epoch.checkpoint.clone()?,
            config: epoch.config.clone(),
        })
    }

    pub fn list_transitions(&self) -> Vec<EpochTransition> {
        (1..self.epochs.len() as u64).filter_map(|epoch| self.get_transition(epoch)).collect()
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
        &self.epochs[self.epochs.len() - 1].config
    }

    pub fn get_config_at(&self, epoch: u64) -> Result<&Config, VerifyError> {
        Ok(&self.get_epoch(epoch)?.config)
    }

    /// Returns how far the expiry of a record of any known epoch may lie ahead of its block's time.
    pub fn get_max_record_lifetime_ms(&self) -> u64 {
        let slot_s = self.epochs.iter().map(|epoch| epoch.config.parameters.slot_s).max();
        match slot_s.filter(|_| !self.get_config().parameters.is_legacy()) {
            Some(slot_s) => SLOT_LIFETIME_MS + u64::from(slot_s) * 1000,
            None => self.get_schedule().get_max_lifetime_ms(),
        }
    }

    pub(crate) fn list_slot_tables(
        &self,
    ) -> impl DoubleEndedIterator<Item = (&Config, &SlotTable)> {
        self.epochs.iter().map(|epoch| (&epoch.config, &epoch.slot_table))
    }

    /// Returns each configuration with the time of the block before its epoch, or 0.
    pub(crate) fn list_epoch_starts(&self) -> impl DoubleEndedIterator<Item = (u64, &Config)> {
        self.epochs
            .iter()
            .map(|it| (it.checkpoint.as_ref().map_or(0, |it| it.header.time_ms), &it.config))
    }

    pub(crate) fn get_slot_table(&self) -> &SlotTable {
        &self.epochs[self.epochs.len() - 1].slot_table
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
        MailboxSelector {
            hash: hash_labeled("qcf-v1-mailbox", &(self.id, address)),
            address: Some(address.clone()),
            is_for_archives: false,
        }
    }

    /// Returns the signing keys of the roster of `epoch`, by index. They are decoded once.
    pub fn get_signing_keys(&self, epoch: u64) -> Result<&[multisig::PublicKey], VerifyError> {
        let epoch = self.get_epoch(epoch)?;
        let decode_keys = || {
            epoch.config.roster.members.iter().map(|member| member.signing_key.decode()).collect()
        };
        Ok(epoch.signing_keys.get_or_init(decode_keys).as_ref().map_err(|error| *error)?)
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
        let (count, required) =
            (signers.get_count(), self.get_config_at(epoch)?.roster.get_quorum());
        if count < required {
            return Err(VerifyError::TooFewSigners { count, required });
        }
        Ok(())
    }

    /// Checks what a client checks of the configuration that follows the latest known one.
    pub(crate) fn check_next_config(&self, config: &Config) -> Result<(), VerifyError> {
        let roster = &config.roster;
        require_equal(Field::Epoch, config.epoch, self.epochs.len() as u64)?;
        require_range(
            Field::ServerCount,
            roster.members.len(),
            MIN_SERVER_COUNT..=MAX_SERVER_COUNT,
        )?;
        require(
            roster.polynomial.first() == self.genesis.config.roster.polynomial.first(),
            VerifyError::MasterKeyChanged { epoch: config.epoch },
        )?;
        let has_slots = self.epochs.last().is_some_and(|last| !last.config.parameters.is_legacy());
        require(
            !config.parameters.is_legacy() || (!has_slots && config.slot_history.is_empty()),
            VerifyError::LegacyAfterSlots { epoch: config.epoch },
        )?;
        config.parameters.validate(self.genesis.max_mailbox_bits)?;
        self.get_schedule().check_slot_length(config.parameters.slot_s)
    }

    /// Calls [`Roster::validate`] unless `roster` has passed it in the latest epoch.
    pub(crate) fn validate_next_roster(&self, roster: &Roster) -> Result<(), VerifyError> {
        let digests = &self.epochs[self.epochs.len() - 1].valid_next_rosters;
        let digest = roster.compute_digest();
        if !digests.lock().is_ok_and(|digests| digests.contains(&digest)) {
            roster.validate()?;
            if let Ok(mut digests) = digests.lock() {
                digests.insert(digest);
            }
        }
        Ok(())
    }

    fn push_epoch(
        &mut self,
        config: Config,
        checkpoint: Option<Checkpoint>,
    ) -> Result<(), VerifyError> {
        self.check_next_config(&config)?;
        let relays = &config.parameters.relays;
        if config.epoch > self.file_epoch
            && !relays.is_empty()
            && *relays != self.get_config().parameters.relays
        {
            self.relays = relays.clone();
        }
        let unchanged = self.epochs.last().filter(|last| last.config.roster == config.roster);
        let signing_keys = unchanged.map(|last| last.signing_keys.clone()).unwrap_or_default();
        self.epochs.push(Arc::new(Epoch {
            slot_table: SlotTable::new(self.get_schedule(), &config),
            config,
            checkpoint,
            signing_keys,
            valid_next_rosters: Mutex::default(),
        }));
        Ok(())
    }

    fn get_epoch(&self, epoch: u64) -> Result<&Epoch, VerifyError> {
        let known = usize::try_from(epoch).ok().and_then(|index| self.epochs.get(index));
        known.map(Arc::as_ref).ok_or(VerifyError::UnknownEpoch(epoch))
    }
}
