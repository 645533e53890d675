//! The agreed state after a block, and the rules that lead from one block to the next.
//!
//! Nothing here reads a clock or the network. A ledger holds each log's right edge, not its
//! records.

mod allowance;
mod beacons;
mod control;
mod executor;
mod initial;
pub mod mixing;
#[cfg(test)]
mod pass_tests;
mod record_index;
pub mod reshare;
#[cfg(test)]
mod retention_tests;
mod state_proof;
mod summary;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use control::Control;
pub use executor::{Append, Executed, Executor, Invalid, RecordHashes, execute_block, hash_group};
pub use initial::InitialLogs;
pub use mixing::{MixingState, ProofContext};
use qcf_consensus::leaders::Penalties;
use qcf_protocol::{
    Change, Digest, Frontier, Head, HeadProof, LogId, Network, Slot, WorkTerms,
    archive::is_archive,
    beacon::{Beacon, BeaconProof},
    error::require,
    merkle::Tree,
    mixing::{Envelope, MixingError, MixingProof, Retention, Statement, TableKind, Transaction},
    registration::RevocationList,
};
pub use record_index::{
    IndexChecksum, IndexEntry, IndexKey, IndexUpdate, RecordIndex, RecordKey, to_record_key,
};
use reshare::Reshares;
pub use state_proof::StateProof;
pub use summary::Summary;

/// Cloning shares every period, and a block copies only the periods that it writes to.
#[derive(Clone, Debug)]
pub struct Ledger {
    /// The digest of the last block, or the network id before the first.
    pub digest: Digest,
    /// The version of the last block's header, whose rules apply.
    pub version: u8,
    pub epoch: u64,
    pub view: u64,
    pub height: u64,
    pub time_ms: u64,
    /// The earliest expiry of a record that a later block can append.
    pub expiry_cutoff_ms: u64,
    pub config_digest: Digest,
    control: Control,
    /// Those of `control`, which takes too long to hash for each client.
    pub beacon_proof: Option<BeaconProof>,
    pub mixing_proof: Option<Arc<MixingProof>>,
    /// The retained periods, oldest first, then the notice archives, and then the tables of mixing in
    /// ascending order.
    periods: Vec<Arc<PeriodState>>,
}

#[derive(Clone, Debug)]
struct PeriodState {
    period: u32,
    mailboxes: Vec<Arc<Mailbox>>,
    /// The tree over the heads of `mailboxes`.
    table: Tree,
}

#[derive(Clone, Debug)]
struct Mailbox {
    frontier: Frontier,
    head: Head,
}

impl Ledger {
    pub fn create_genesis(network: &Network) -> Self {
        Self {
            digest: *network.get_id(),
            version: qcf_protocol::constants::HEADER_VERSION,
            epoch: 0,
            view: 0,
            height: 0,
            time_ms: network.get_schedule().start_ms,
            expiry_cutoff_ms: network.get_schedule().start_ms,
            config_digest: network.get_genesis().config.compute_digest(),
            control: Control::default(),
            beacon_proof: None,
            mixing_proof: None,
            periods: Vec::new(),
        }
    }

    pub fn get_penalties(&self) -> &Penalties {
        &self.control.penalties
    }

    /// Returns the retained periods, oldest first.
    pub fn list_periods(&self) -> impl Iterator<Item = u32> {
        self.list_tables(false)
    }

    /// Returns the retained archives if `are_archives`, and else the periods, oldest first.
    pub fn list_tables(&self, are_archives: bool) -> impl Iterator<Item = u32> {
        let periods =
            self.periods.iter().filter(|state| state.holds_mailboxes()).map(|state| state.period);
        periods.filter(move |period| is_archive(*period) == are_archives)
    }

    /// Returns the tables that a snapshot of this state keeps.
    pub fn get_retention(&self) -> Retention {
        let first_period = self.list_periods().next().unwrap_or(0);
        Retention { first_period, expiry_cutoff_ms: self.expiry_cutoff_ms }
    }

    pub fn count_logs(&self) -> usize {
        self.periods.iter().map(|state| state.mailboxes.len()).sum()
    }

    pub fn get_head(&self, log: LogId) -> Option<&Head> {
        Some(&self.get_period(log.period)?.mailboxes.get(log.mailbox as usize)?.head)
    }

    /// Returns 0 for a log that does not exist.
    pub fn get_length(&self, log: LogId) -> u64 {
        self.get_head(log).map_or(0, |head| head.length)
    }

    pub fn prove_head(&self, log: LogId) -> Option<HeadProof> {
        let head = *self.get_head(log)?;
        Some(HeadProof {
            head,
            path: self.get_period(log.period)?.table.prove_leaf(log.mailbox.into()).path,
        })
    }

    /// Returns `None` if no block has fixed the beacon of `terms`.
    pub fn find_beacon(&self, network: &Network, terms: &WorkTerms) -> Option<Beacon> {
        self.control.beacons.find_beacon(network.get_schedule(), terms)
    }

    /// Returns whether the pass limit of `slot` leaves room for `record_count` more records.
    pub fn has_pass_capacity(&self, slot: &Slot, record_count: usize) -> bool {
        self.control.get_pass_count(slot.number) + record_count as u64 <= slot.pass_limit
    }

    pub fn get_mixing(&self) -> Option<&MixingState> {
        self.control.mixing.as_ref()
    }

    pub fn get_revocations(&self) -> RevocationList {
        self.control.get_revocations()
    }

    pub fn get_reshares(&self) -> &Reshares {
        &self.control.reshares
    }

    /// Checks that a block at `time_ms` may apply `transaction` to this state, whose index
    /// `find_position` reads. Returns what its proofs must be verified against.
    pub fn check_transaction(
        &self,
        network: &Network,
        time_ms: u64,
        transaction: &Transaction,
        find_position: impl Fn(&RecordKey, u32) -> Option<u64>,
    ) -> Result<ProofContext, Invalid> {
        let reshares = self.get_reshares();
        match transaction {
            Transaction::Reshare(change) => {
                return reshares
                    .check_request(network, time_ms, change)
                    .map(|()| ProofContext::Roster);
            }
            Transaction::ReshareStep(signed) => {
                return reshares
                    .check_step(network, self.version, signed)
                    .map(ProofContext::Reshare);
            }
            Transaction::Handover(change) => {
                self.check_consent(network, change)?;
                reshares.check_handover(change)?;
            }
            Transaction::Statement(signed) if self.version > 1 => {
                let is_legacy = matches!(signed.statement, Statement::SharesMissing { .. });
                require(!is_legacy, MixingError::UndatedShareReport)?;
            }
            _ => {}
        }
        let mixing = self.get_mixing().ok_or(MixingError::NotEnabled)?;
        let context = mixing.check_transaction(network, time_ms, transaction)?;
        for key in transaction.list_envelopes().iter().map(Envelope::compute_key) {
            // The work does not name the slot, so every table may hold its first use.
            let is_repeated = |&table: &u32| match TableKind::from_table(table) {
                TableKind::Envelopes { expiry_s } => {
                    find_position(&to_record_key(&key), expiry_s).is_some()
                }
                _ => false,
            };
            if mixing.tables.keys().any(is_repeated) {
                return Err(MixingError::RepeatedEnvelope.into());
            }
        }
        Ok(context)
    }

    fn check_consent(&self, network: &Network, change: &Change) -> Result<(), Invalid> {
        if self.version > 1 {
            change.check_consent(&network.get_config().roster)?;
        }
        Ok(())
    }

    /// Ends a block: moves the cutoff, deletes the revocations and the tables of mixing that have expired,
    /// and enters the roots of the other tables in the control state.
    fn update_mixing_tables(&mut self, network: &Network) {
        self.expiry_cutoff_ms = self.control.get_expiry_cutoff_ms(network, self.time_ms);
        let retention = self.get_retention();
        if let Some(mixing) = &mut self.control.mixing {
            mixing.revocations.remove_expired(network.get_schedule(), retention.first_period);
            self.periods
                .retain(|state| state.holds_mailboxes() || !retention.is_deleted(state.period));
            let tables = self.periods.iter().filter(|state| !state.holds_mailboxes());
            mixing.tables = tables.map(|state| (state.period, state.table.get_root())).collect();
        }
    }

    fn get_period(&self, period: u32) -> Option<&Arc<PeriodState>> {
        self.periods.iter().find(|state| state.period == period)
    }
}

impl PeriodState {
    fn new(period: u32, mailboxes: Vec<Arc<Mailbox>>) -> Self {
        Self {
            period,
            table: Tree::new(mailboxes.iter().map(|mailbox| mailbox.head.hash_leaf()).collect()),
            mailboxes,
        }
    }

    fn create_empty(period: u32, log_count: u32) -> Self {
        let frontier = Frontier::default();
        let head = Head { length: 0, root: frontier.compute_root(), allowance_full_us: 0 };
        let empty = Arc::new(Mailbox { frontier, head });
        Self::new(period, vec![empty; log_count as usize])
    }

    fn holds_mailboxes(&self) -> bool {
        TableKind::from_table(self.period) == TableKind::Mailboxes
    }
}
