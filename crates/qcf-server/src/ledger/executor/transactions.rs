//! Applies transactions: changes the mixing state, and appends envelopes, records and manifests.

use std::sync::Arc;

use qcf_protocol::{
    Change, ChangeError, LogId, Record,
    error::{Field, require, require_range},
    mixing::{
        EnvelopeSubmission, MAX_BLOCK_TRANSACTION_COUNT, MAX_BLOCK_TRANSACTIONS_SIZE,
        ManifestEntry, ManifestPart, ManifestSalt, MixingError, SliceResult, Statement,
        StoredEnvelope, TableKind, Transaction, get_manifest_log,
    },
    registration::{MAX_BLOCK_REVOCATION_COUNT, RevocationError},
};

use super::{Append, Executor, Invalid, RecordHashes};
use crate::ledger::{IndexKey, MixingState, PeriodState, RecordKey, to_record_key};

impl Executor<'_> {
    /// Applies a transaction whose proofs the caller checks. `find_position` returns that of a record
    /// or envelope in an ancestor. An error changes nothing.
    pub fn add_transaction(
        &mut self,
        transaction: &Transaction,
        key: RecordKey,
        find_position: impl Fn(&RecordKey, u32) -> Option<u64>,
    ) -> Result<(), Invalid> {
        let (network, time_ms) = (self.network, self.ledger.time_ms);
        let count = self.proof_contexts.len() + 1;
        require_range(Field::TransactionCount, count, 0..=MAX_BLOCK_TRANSACTION_COUNT)?;
        let size = self.transactions_size + transaction.get_size();
        require_range(Field::TransactionsSize, size, 0..=MAX_BLOCK_TRANSACTIONS_SIZE)?;
        let context =
            self.ledger.check_transaction(network, time_ms, transaction, |key, expiry_s| {
                self.find_position(&(*key, expiry_s), &find_position)
            })?;
        match transaction {
            Transaction::Envelopes(submission) => self.append_envelopes(submission),
            Transaction::Hop(certificate) => self.get_mixing_mut().add_hop(certificate),
            Transaction::Slice(certificate) => {
                self.append_slice(&certificate.result, find_position)
            }
            Transaction::Statement(signed) => {
                // A faulty leader could otherwise fill its block with alternating reports.
                if let Statement::Shares(report) = &signed.statement {
                    let is_new = self.share_reporters.insert((signed.server, report.share_number));
                    require(is_new, MixingError::RepeatedServer { index: signed.server })?;
                }
                self.get_mixing_mut().add_statement(network, time_ms, signed)
            }
            Transaction::Handover(change) => self.get_mixing_mut().add_handover(change),
            Transaction::Revocation(revocation) => {
                let has_capacity = self.revocation_count < MAX_BLOCK_REVOCATION_COUNT;
                require(has_capacity, MixingError::from(RevocationError::BlockFull))?;
                self.revocation_count += 1;
                let entry = revocation.to_entry().expect("the claim revokes");
                self.get_mixing_mut().revocations.push_entry(entry);
            }
            Transaction::Reshare(change) => {
                self.ledger.control.reshares.add_request(network, change)
            }
            Transaction::ReshareStep(signed) => {
                self.ledger.control.reshares.add_step(network, time_ms, signed)
            }
        }
        self.transactions_size = size;
        self.payload_keys.push(key);
        self.proof_contexts.push(context);
        Ok(())
    }

    /// Checks that `change` keeps the layout of every stored period, and that its roster has shares of
    /// the master key and of every mixing key in use. Its parameters must be valid.
    pub fn check_change(&self, change: &Change) -> Result<(), Invalid> {
        // A change's own rules cover only the scheduled periods.
        let is_changed = |&period: &u32| change.proposal.changes_layout(self.network, period);
        if let Some(period) = self.ledger.list_periods().find(is_changed) {
            return Err(ChangeError::PeriodStarted { period }.into());
        }
        self.ledger.check_consent(self.network, change)?;
        self.ledger.get_reshares().check_handover(change)?;
        let key_count = (self.ledger.get_mixing().zip(change.handover.as_ref()))
            .map_or(0, |(mixing, handover)| mixing.keys.count_missing_reshares(&handover.roster));
        require(key_count == 0, MixingError::MissingReshares { key_count })
    }

    pub(super) fn get_mixing_mut(&mut self) -> &mut MixingState {
        self.ledger.control.mixing.as_mut().expect("the servers mix")
    }

    fn append_envelopes(&mut self, submission: &EnvelopeSubmission) {
        let time_ms = self.ledger.time_ms;
        for envelope in &submission.envelopes {
            let slot = self.network.get_mixing_slot(envelope.slot).expect("the slot is open");
            let log = slot.get_envelope_log();
            self.create_missing_table(log.period);
            let position = self.get_mailbox_mut(log).frontier.get_length();
            let (batch, key_number) = self.get_mixing_mut().add_envelope(slot, position, time_ms);
            let [first, second] =
                StoredEnvelope::new(submission, envelope, batch, key_number).encode();
            let TableKind::Envelopes { expiry_s } = TableKind::from_table(log.period) else {
                unreachable!("table {} holds no envelopes", log.period)
            };
            self.append_derived(
                log,
                first,
                Some((to_record_key(&envelope.compute_key()), expiry_s)),
            );
            self.append_derived(log, second, None);
        }
    }

    /// Whoever has seen a record can submit it again, so a repeat is skipped, and the manifest has the
    /// position of its first copy.
    fn append_slice(
        &mut self,
        result: &SliceResult,
        find_position: impl Fn(&RecordKey, u32) -> Option<u64>,
    ) {
        let (network, time_ms) = (self.network, self.ledger.time_ms);
        let slot = self.get_mixing_mut().add_slice(network, time_ms, result);
        let get_log = |mailbox| LogId { period: slot.period, mailbox };
        let hashes =
            result.records.iter().map(|(it, record)| RecordHashes::new(get_log(*it), record));
        let hashes = Vec::from_iter(hashes);
        let salt = (self.ledger.version > 1)
            .then(|| ManifestSalt::derive(&Vec::from_iter(hashes.iter().map(|it| it.id))));
        let mut entries = Vec::with_capacity(result.records.len());
        for (&(mailbox, record), hashes) in result.records.iter().zip(hashes) {
            let (log, key) = (get_log(mailbox), (hashes.get_key(), slot.expiry_s));
            let position = self.find_position(&key, &find_position).unwrap_or_else(|| {
                let position = self.push_leaf(log, hashes.leaf, Some(key));
                self.derived_appends.push(Append { log, record, position, key: Some(key) });
                position
            });
            entries.push(ManifestEntry::new(mailbox, position, &hashes.id, salt));
        }
        let log = get_manifest_log(slot.period);
        self.create_missing_table(log.period);
        for part in ManifestPart::encode_entries(result.get_batch(), &entries) {
            self.append_derived(log, part, None);
        }
    }

    fn find_position(
        &self,
        key: &IndexKey,
        find_in_ancestors: impl Fn(&RecordKey, u32) -> Option<u64>,
    ) -> Option<u64> {
        self.keys.get(key).copied().or_else(|| find_in_ancestors(&key.0, key.1))
    }

    fn append_derived(&mut self, log: LogId, record: Record, key: Option<IndexKey>) {
        let position = self.push_leaf(log, record.hash_leaf(), key);
        self.derived_appends.push(Append { log, record, position, key });
    }

    fn create_missing_table(&mut self, table: u32) {
        if self.ledger.get_period(table).is_none() {
            let log_count = TableKind::from_table(table).get_log_count();
            let state =
                PeriodState::create_empty(table, log_count.expect("it is a table of mixing"));
            self.get_mixing_mut().tables.insert(table, state.table.get_root());
            let periods = &mut self.ledger.periods;
            let index = periods.partition_point(|it| it.holds_mailboxes() || it.period < table);
            periods.insert(index, Arc::new(state));
        }
    }
}
