//! Which transactions a state takes, and how they change it. `proofs.rs` has the costly checks.

use qcf_protocol::{
    Change, ChangeError, Network, Roster, ServerIndex, VerifyError,
    error::{Field, require, require_distinct, require_equal, require_range},
    mixing::{
        BatchId, DkgStep, EnvelopeSubmission, HopCertificate, HopId, MAX_SUBMISSION_ENVELOPE_COUNT,
        MixingError, MixingSlot, ShareReport, SignedStatement, SliceResult, SlotKey, Statement,
        Transaction,
    },
};

use super::{
    Batch, Hashed, LateAppend, MixingState, ProofContext, batch::HopOutput, proofs::StepContext,
};

/// With [`MIN_BACKLOG_S`], it limits the *backlog* of a slot: its own unfinished batches, and those of the
/// slots that have begun. It is twice the slots of 1 s that are open at once.
const MAX_BATCH_COUNT: usize = 256;
/// A backlog holds the envelopes of this long at `pass_limit_per_s`, or of a longer slot.
const MIN_BACKLOG_S: u32 = 1200;
/// All unfinished batches together stay within this many backlogs. That many slots are open, unless slots
/// are so short that none begins in over two minutes.
const MAX_BACKLOG_COUNT: usize = 5;

impl MixingState {
    /// Checks that a block at `time_ms` may apply `transaction` to this state, except for repeated
    /// envelopes. Returns what its proofs must be verified against.
    pub(in crate::ledger) fn check_transaction(
        &self,
        network: &Network,
        time_ms: u64,
        transaction: &Transaction,
    ) -> Result<ProofContext, VerifyError> {
        match transaction {
            Transaction::Envelopes(submission) => {
                self.check_envelopes(network, time_ms, submission)
            }
            Transaction::Hop(certificate) => self.check_hop(network, certificate),
            Transaction::Slice(certificate) => {
                self.check_slice(network, time_ms, &certificate.result)
            }
            Transaction::Statement(signed) => {
                let SignedStatement { server, statement, .. } = &**signed;
                let next_roster = self.find_signer_roster(statement);
                let roster = next_roster.map_or(&network.get_config().roster, |it| &**it);
                let server_count = roster.members.len();
                let unknown = VerifyError::UnknownServer { index: *server, server_count };
                require(usize::from(*server) < server_count, unknown)?;
                match statement {
                    Statement::Dkg { number, step } => {
                        let step = self.check_dkg_step(network, *server, *number, step)?;
                        Ok(ProofContext::Dkg { step, next_roster: next_roster.cloned() })
                    }
                    Statement::OutputLost(hop) => self.check_loss_report(*server, hop),
                    &Statement::SharesMissing { share_number: number } => {
                        let report =
                            ShareReport { share_number: number, has_shares: false, time_ms };
                        self.keys.check_share_report(*server, &report, time_ms)?;
                        Ok(ProofContext::Roster)
                    }
                    Statement::Shares(report) => {
                        self.keys.check_share_report(*server, report, time_ms)?;
                        Ok(ProofContext::Roster)
                    }
                }
            }
            Transaction::Handover(change) => self.check_handover(network, time_ms, change),
            Transaction::Revocation(revocation) => {
                let entry = self.revocations.check_revocation(network, time_ms, revocation);
                Ok(entry.map(|_| ProofContext::Roster).map_err(MixingError::from)?)
            }
            Transaction::Reshare(_) | Transaction::ReshareStep(_) => {
                unreachable!("the transaction has rules of its own")
            }
        }
    }

    /// Returns whether the current slot lacks the capacity for the largest submission. Its backlog is part of
    /// that of every later slot.
    pub fn is_backlog_full(&self, network: &Network) -> bool {
        let slot = self.current_slot;
        self.check_backlog(network, slot, slot, MAX_SUBMISSION_ENVELOPE_COUNT).is_err()
    }

    /// Adds an envelope at `position` of the log of `slot`. Returns its batch and the batch's key.
    pub(in crate::ledger) fn add_envelope(
        &mut self,
        slot: MixingSlot,
        position: u64,
        time_ms: u64,
    ) -> (BatchId, u64) {
        let id = self.get_open_batch(slot.number);
        let key_number = self.keys.find_slot_key(slot.number).expect("the slot has a key").number;
        let batch =
            self.batches.entry(id).or_insert_with(|| Batch::new(slot, key_number, position));
        assert_eq!(batch.get_positions().end, position, "batch {id} is not one range of its log");
        batch.envelope_count += 1;
        if batch.envelope_count >= batch.slot.get_batch_capacity() {
            batch.closing_ms = Some(time_ms);
        }
        (id, key_number)
    }

    pub(in crate::ledger) fn add_hop(
        &mut self,
        HopCertificate { hop, attestations }: &HopCertificate,
    ) {
        let output =
            HopOutput { digest: hop.statement.output_digest, attesters: attestations.signers };
        self.get_batch_mut(hop.statement.hop.batch).add_hop(hop.statement.author, output);
    }

    /// Returns the slot of the batch, which is finished if this was its last slice.
    pub(in crate::ledger) fn add_slice(
        &mut self,
        network: &Network,
        time_ms: u64,
        result: &SliceResult,
    ) -> MixingSlot {
        let id = result.get_batch();
        let batch = self.get_batch_mut(id);
        batch.appended_slices.insert(result.statement.context.index);
        let slot = batch.slot;
        if batch.appended_slices.len() == batch.count_slices() as usize {
            self.batches.remove(&id);
            self.last_finished_batch = Some(id);
            self.keys.apply_repairs(None);
        }
        let expiry_ms = u64::from(slot.expiry_s) * 1000;
        if expiry_ms < time_ms {
            let expiry_ms = self.find_late_expiry_ms().unwrap_or(expiry_ms);
            let end_ms = time_ms + network.get_max_record_lifetime_ms();
            self.late_append = Some(LateAppend { expiry_ms, end_ms });
        }
        slot
    }

    pub(in crate::ledger) fn add_statement(
        &mut self,
        network: &Network,
        time_ms: u64,
        signed: &SignedStatement,
    ) {
        let roster = &network.get_config().roster;
        match &signed.statement {
            Statement::Dkg { step, .. } => {
                let dkg = self.keys.dkg.as_mut().expect("the DKG is running");
                dkg.apply_step(signed.server, step, time_ms);
            }
            Statement::SharesMissing { share_number } => {
                self.keys.record_shares(signed.server, *share_number, false)
            }
            Statement::Shares(report) => {
                self.keys.record_shares(signed.server, report.share_number, report.has_shares)
            }
            Statement::OutputLost(hop) => {
                let batch = self.get_batch_mut(hop.batch);
                batch.loss_reporters.insert(signed.server);
                // With fewer, liars and one honest server with a bad link could restart it forever.
                if batch.loss_reporters.get_count() >= roster.get_quorum() {
                    batch.restart();
                }
            }
        }
    }

    pub(in crate::ledger) fn add_handover(&mut self, change: &Change) {
        let handover = change.handover.as_ref().expect("the rules have found the handover");
        self.keys.request_handover(&handover.roster, change.get_deadline_ms());
    }

    /// Returns the roster of the server that signs `statement`, unless that is the current one.
    fn find_signer_roster(&self, statement: &Statement) -> Option<&Hashed<Roster>> {
        match statement {
            Statement::Dkg { step: DkgStep::Dealing(_), .. } => None,
            Statement::Dkg { .. } => self.keys.find_receiver_roster(),
            _ => None,
        }
    }

    fn check_handover(
        &self,
        network: &Network,
        time_ms: u64,
        change: &Change,
    ) -> Result<ProofContext, VerifyError> {
        require(!change.is_legacy(), ChangeError::Legacy)?;
        let handover = change.handover.as_ref();
        let roster = &handover.ok_or(ChangeError::HandoverMismatch { has_handover: false })?.roster;
        let is_new = self.keys.takes_handover(roster, change.get_deadline_ms(), time_ms);
        require(is_new, MixingError::HandoverPending)?;
        change.proposal.check_epoch(network)?;
        change.check_time(network, time_ms)?;
        Ok(ProofContext::Roster)
    }

    fn check_envelopes(
        &self,
        network: &Network,
        time_ms: u64,
        submission: &EnvelopeSubmission,
    ) -> Result<ProofContext, VerifyError> {
        let envelopes = &submission.envelopes;
        require_range(Field::EnvelopeCount, envelopes.len(), 1..=MAX_SUBMISSION_ENVELOPE_COUNT)?;
        require_distinct(Field::EnvelopePoint, envelopes.iter().map(|it| it.compute_key()))?;
        let open_slots = network.get_open_slots(time_ms);
        let mut slot_keys = Vec::new();
        for envelope in envelopes {
            let slot = envelope.slot;
            MixingError::check_open(slot, &open_slots)?;
            let key = self.keys.find_slot_key(slot).filter(|key| key.has_enough_holders());
            let key = key.ok_or(MixingError::NoKey { slot })?;
            slot_keys.push(SlotKey {
                slot: network.get_mixing_slot(slot)?,
                key_number: key.number,
                key: key.encryption_key,
            });
        }
        let number = submission.beacon_number;
        let beacon = self.beacons.iter().find(|beacon| beacon.number == number);
        let beacon = *beacon.ok_or(MixingError::UnknownBeacon { number })?;
        for envelope in envelopes {
            self.check_backlog(network, open_slots.start, envelope.slot, envelopes.len())?;
        }
        Ok(ProofContext::Envelopes { beacon, slot_keys })
    }

    /// Checks that `slot` has capacity for `added_count` envelopes, each of which may start a batch. Other
    /// slots after `current_slot` do not count, since no server can finish their batches yet.
    fn check_backlog(
        &self,
        network: &Network,
        current_slot: u64,
        slot: u64,
        added_count: usize,
    ) -> Result<(), VerifyError> {
        let parameters = &network.get_config().parameters;
        let max_envelope_count = u64::from(parameters.pass_limit_per_s)
            * u64::from(parameters.slot_s.max(MIN_BACKLOG_S));
        let has_batch_indexes =
            self.get_open_batch(slot).index < u16::MAX - MAX_SUBMISSION_ENVELOPE_COUNT as u16;
        for (last_slot, factor) in [(current_slot, 1), (u64::MAX, MAX_BACKLOG_COUNT)] {
            let batches =
                self.batches.iter().filter(|(id, _)| id.slot <= last_slot || id.slot == slot);
            let (envelope_count, batch_count) = batches.fold((0, 0), |sum, (_, batch)| {
                (sum.0 + u64::from(batch.envelope_count), sum.1 + 1)
            });
            require(
                has_batch_indexes
                    && envelope_count + added_count as u64
                        <= max_envelope_count.saturating_mul(factor as u64)
                    && batch_count + added_count <= MAX_BATCH_COUNT * factor,
                MixingError::BacklogFull { envelope_count, batch_count },
            )?;
        }
        Ok(())
    }

    fn check_hop(
        &self,
        network: &Network,
        certificate: &HopCertificate,
    ) -> Result<ProofContext, VerifyError> {
        let statement = &certificate.hop.statement;
        let batch = self.find_batch_at(&statement.hop)?;
        // The honest attester of a first hop has computed its input from the committed envelopes.
        let is_next = !batch.is_shuffled(network)
            && statement.key_number == batch.key_number
            && self.keys.find_key(batch.key_number).is_some()
            && batch.output.is_none_or(|output| output.digest == statement.input_digest);
        require(is_next, MixingError::WrongStep { batch: statement.hop.batch })?;
        let index = statement.author;
        require(!batch.authors.contains(&index), MixingError::RepeatedServer { index })?;
        Ok(ProofContext::Roster)
    }

    fn check_slice(
        &self,
        network: &Network,
        time_ms: u64,
        result: &SliceResult,
    ) -> Result<ProofContext, VerifyError> {
        let (id, context) = (result.get_batch(), &result.statement.context);
        let wrong_step = MixingError::WrongStep { batch: id };
        require(self.find_decryptable_batch(network, time_ms) == Some(id), wrong_step)?;
        let batch = &self.batches[&id];
        let is_same_output = context.batch == id.create_context(network, batch.key_number)
            && batch.output.is_some_and(|output| output.digest == context.output_digest);
        let rows =
            batch.find_missing_slice(context.index).filter(|_| is_same_output).ok_or(wrong_step)?;
        require_equal(Field::SliceRecordCount, result.records.len(), rows.len())?;
        let MixingSlot { mailbox_count, expiry_s, .. } = batch.slot;
        for (mailbox, record) in &result.records {
            require(*mailbox < mailbox_count, VerifyError::UnknownMailbox { mailbox_count })?;
            require_equal(Field::RecordExpiry, record.get_expiry_s(), expiry_s)?;
        }
        let key = self.keys.find_key(batch.key_number).expect("a batch keeps its key");
        Ok(ProofContext::Slice(key.public.clone()))
    }

    fn check_dkg_step(
        &self,
        network: &Network,
        server: ServerIndex,
        number: u64,
        step: &DkgStep,
    ) -> Result<StepContext, VerifyError> {
        let wrong_step = MixingError::WrongKeyStep { number };
        let dkg = self.keys.dkg.as_ref().filter(|dkg| dkg.number == number).ok_or(wrong_step)?;
        Ok(match step {
            DkgStep::Receiver(_) => {
                require(dkg.takes_receiver(server), wrong_step)?;
                StepContext::Receiver(dkg.create_context(network))
            }
            DkgStep::Dealing(dealing) => {
                require(dkg.takes_dealing(server), wrong_step)?;
                require_equal(Field::SignerIndex, server, dealing.dealer)?;
                StepContext::Dealing(dkg.create_protocol(network)?)
            }
            DkgStep::Complaint(complaint) => {
                let dealing = dkg.dealings.get(&complaint.dealer).ok_or(wrong_step)?;
                require_equal(Field::SignerIndex, server, complaint.receiver)?;
                StepContext::Complaint(dkg.create_protocol(network)?, dealing.clone())
            }
            DkgStep::Ready { dealings_digest, key } => {
                let is_next =
                    dkg.takes_readiness(server) && *dealings_digest == dkg.hash_dealings();
                require(is_next, wrong_step)?;
                require_equal(Field::CommitmentCount, key.commitments.len(), dkg.get_threshold())?;
                StepContext::Ready
            }
        })
    }

    fn check_loss_report(
        &self,
        index: ServerIndex,
        hop: &HopId,
    ) -> Result<ProofContext, VerifyError> {
        let batch = self.find_batch_at(hop)?;
        require(batch.output.is_some(), MixingError::WrongStep { batch: hop.batch })?;
        require(!batch.loss_reporters.contains(index), MixingError::RepeatedServer { index })?;
        Ok(ProofContext::Roster)
    }

    /// Returns the closed batch whose next hop is `hop`.
    fn find_batch_at(&self, hop: &HopId) -> Result<&Batch, MixingError> {
        (self.batches.get(&hop.batch))
            .filter(|batch| batch.closing_ms.is_some() && batch.get_next_hop(hop.batch) == *hop)
            .ok_or(MixingError::WrongStep { batch: hop.batch })
    }

    fn get_batch_mut(&mut self, id: BatchId) -> &mut Batch {
        self.batches.get_mut(&id).expect("the rules have found the batch")
    }
}
