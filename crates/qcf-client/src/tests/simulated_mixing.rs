//! The mixing of a [`Simulation`]'s servers, which decrypt real envelopes and prove their manifests.
//!
//! Every secret of the key is 1. A slot has one batch, without a shuffle. It is appended at the first call
//! after its end, and a request for its manifest advances the agreed time to that end.

use std::collections::BTreeMap;

use curve25519_dalek::{constants::RISTRETTO_BASEPOINT_COMPRESSED, ristretto::CompressedRistretto};
use qcf_mixnet::{EncryptionKey, KEY_COUNT, PointBytes, SlicePlaintexts};
use qcf_protocol::{
    Checkpoint, Digest, Head, HeadProof, LogId, MailboxQuery, Nonce, NonceProof, Record, Rejection,
    Request, Submission,
    beacon::BeaconProof,
    delay::Delay,
    merkle::{Tree, compute_root},
    mixing::{
        Acceptance, BEACON_INTERVAL_MS, BatchId, ENVELOPE_RECORD_COUNT, Envelope, EnvelopeProof,
        EnvelopeSubmission, KeyAnnouncement, ManifestEntry, ManifestPart, ManifestRange,
        ManifestSalt, MixingProof, MixingRequest, MixingResponse, MixingSlot, MixingView,
        PaddedUpload, SendTerms, SlotKey, StoredEnvelope, TableKind, TermsRequest, UploadAnswer,
        UploadOffer, WorkBeacon, get_manifest_log,
    },
};
use tokio::time::Instant;

use super::simulation::{Call, Simulation, State};
use crate::RecordBuilder;

const KEY: EncryptionKey = EncryptionKey([PointBytes(RISTRETTO_BASEPOINT_COMPRESSED.0); KEY_COUNT]);

/// What all servers, or the client's link, do to a send.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum MixingBehavior {
    #[default]
    Honest,
    /// The device loses its link between the terms and the upload.
    OfflineUpload,
    /// No upload arrives or gets an answer.
    StallUpload,
    /// A block takes the submission, and every server answers with this rejection.
    RejectUpload(Rejection),
    /// A block takes the submission, whose records are never appended.
    AbandonBatch,
    /// Like [`Self::AbandonBatch`], and someone who has decrypted its records gets them into a second batch of
    /// the slot.
    ResubmitRecords,
    /// A block takes the submission, and another record of each mailbox gets the same fingerprint.
    RepeatFingerprint,
    /// Like [`Self::RejectUpload`] with [`Rejection::Overloaded`], and a second batch of the slot has
    /// another record with the same mailbox and fingerprint.
    ForgeFingerprint,
    /// No batch finishes.
    StallBatches,
    /// No request for a manifest gets an answer.
    StallCollection,
    /// The relay reports every server as unreachable for a manifest.
    FailCollection,
}

#[derive(Default)]
pub struct Mixing {
    pub behavior: MixingBehavior,
    /// The entries of a manifest before its records', and after them.
    pub cover_counts: (usize, usize),
    /// The first slot that the terms do not offer to an upload.
    pub first_full_slot: Option<u64>,
    pub cover_mailbox: u32,
    /// As blocks with a header of version 1 append them.
    pub has_unsalted_manifests: bool,
    /// The period that the headers of mixing views list as extended. Its logs cannot be read.
    pub extended_period: Option<u32>,
    /// The records of each unfinished slot, with the behavior that their upload met.
    batches: BTreeMap<u64, Vec<(Submission, MixingBehavior)>>,
    first_unfinished_slot: u64,
    clock_origin: Option<Instant>,
}

impl Mixing {
    fn read_clock_ms(&mut self) -> u64 {
        self.clock_origin.get_or_insert_with(Instant::now).elapsed().as_millis() as u64
    }
}

impl Call {
    pub fn get_mixing_request(&self) -> Option<&MixingRequest> {
        let Request::Mixing(request) = &self.request else { return None };
        Some(request)
    }

    pub fn is_upload(&self) -> bool {
        matches!(self.get_mixing_request(), Some(MixingRequest::Submit(_)))
    }

    pub fn is_sync_upload(&self) -> bool {
        matches!(self.get_mixing_request(), Some(MixingRequest::Upload(_)))
    }

    pub fn is_collection(&self) -> bool {
        matches!(self.get_mixing_request(), Some(MixingRequest::FindManifests { .. }))
    }
}

impl Simulation {
    pub fn set_mixing_behavior(&self, behavior: MixingBehavior) {
        self.lock().mixing.behavior = behavior;
    }

    /// Abandons the key with its unfinished batches. The next key has the same secrets.
    pub fn abandon_key(&self) {
        self.abandon_batches(usize::MAX);
    }

    /// Like [`Self::abandon_key`], if the batches after the first `count` have the next key.
    pub fn abandon_batches(&self, count: usize) {
        for (_, behavior) in self.lock().mixing.batches.values_mut().take(count).flatten() {
            *behavior = MixingBehavior::AbandonBatch;
        }
        self.change_parameters(|parameters| parameters.min_key_number += 1);
    }

    /// Submits the records of the first unfinished batch again, `slot_offset` slots later.
    pub fn resubmit_records(&self, slot_offset: u64) {
        let batches = &mut self.lock().mixing.batches;
        let (slot, mut records) = batches.pop_first().unwrap();
        records.iter_mut().for_each(|(_, behavior)| *behavior = MixingBehavior::ResubmitRecords);
        batches.entry(slot + slot_offset).or_default().extend(records);
    }

    /// Returns the time of the first recorded call for which `predicate` holds.
    pub fn find_call_time(&self, predicate: fn(&Call) -> bool) -> Option<Instant> {
        self.lock().calls.iter().find(|call| predicate(call)).map(|call| call.time)
    }

    /// Calls `create` with a builder for the current slot.
    pub fn create_record<T>(&self, create: impl FnOnce(RecordBuilder) -> T) -> T {
        let ledger = &self.lock().ledger;
        let number = ledger.network.get_open_slots(ledger.time_ms).start;
        let slot = ledger.network.get_mixing_slot(number).unwrap();
        create(RecordBuilder::new(&ledger.network, &Default::default(), &slot))
    }

    pub fn save_record(&self, submission: &Submission) {
        let mut state = self.lock();
        let schedule = state.ledger.network.get_schedule();
        let start_ms = schedule.get_period_start_ms(submission.log.period);
        state.ledger.time_ms = start_ms.max(state.ledger.time_ms + 1);
        state.append_record(submission.log, submission.record);
    }
}

impl State {
    pub(super) fn answer_sender(
        &mut self,
        request: &MixingRequest,
    ) -> Result<MixingResponse, Rejection> {
        match request {
            MixingRequest::Terms(TermsRequest { nonce, .. }) => {
                let (checkpoint, state, nonce_proof) = self.certify_view(nonce);
                Ok(MixingResponse::Terms(SendTerms {
                    revocations: Default::default(),
                    checkpoint,
                    nonce_proof,
                    state,
                    keys: vec![KEY],
                    offer: UploadOffer {
                        clock_ms: self.mixing.read_clock_ms(),
                        slots: 0..self.mixing.first_full_slot.unwrap_or(u64::MAX),
                        is_backlog_full: self.mixing.first_full_slot == Some(0),
                    },
                }))
            }
            MixingRequest::Submit(submission) => {
                self.accept(submission).map(MixingResponse::Accepted)
            }
            MixingRequest::Upload(upload) => {
                Ok(MixingResponse::Uploaded(self.answer_upload(upload)))
            }
            MixingRequest::Report(_)
            | MixingRequest::Evidence { .. }
            | MixingRequest::ListRevocations(_)
            | MixingRequest::RevocationPage(_)
            | MixingRequest::Revoke { .. } => Err(Rejection::Unavailable),
            MixingRequest::FindManifests { first, last } => {
                let slot = self.get_slot(first.slot);
                self.ledger.time_ms = self.ledger.time_ms.max(slot.end_ms);
                self.finish_batches();
                let (checkpoint, state, _) = self.certify_view(&Nonce([0; 32]));
                let log = get_manifest_log(slot.period);
                let parts = self.ledger.logs.get(&log).map_or(&[][..], Vec::as_slice);
                let start = parts.partition_point(|it| ManifestPart::decode(it).batch < *first);
                let end = parts.partition_point(|it| ManifestPart::decode(it).batch <= *last);
                let (head, start, end) = (Some(self.prove_head(log)), start as u64, end as u64);
                Ok(MixingResponse::Manifests(ManifestRange { checkpoint, state, head, start, end }))
            }
        }
    }

    /// Appends the records and the manifest of each slot that has ended.
    pub(super) fn finish_batches(&mut self) {
        if self.mixing.behavior == MixingBehavior::StallBatches {
            return;
        }
        let first_open_slot = self.ledger.network.get_open_slots(self.ledger.time_ms).start;
        self.mixing.first_unfinished_slot = first_open_slot;
        let open_batches = self.mixing.batches.split_off(&first_open_slot);
        for (slot, records) in std::mem::replace(&mut self.mixing.batches, open_batches) {
            let salt = (!self.mixing.has_unsalted_manifests).then(|| ManifestSalt::derive(&[]));
            let cover = ManifestEntry::new(self.mixing.cover_mailbox, 0, &Digest([0; 32]), salt);
            let mut entries = vec![cover; self.mixing.cover_counts.0];
            let mut forged_entries = Vec::new();
            for (submission, behavior) in records {
                if behavior == MixingBehavior::AbandonBatch {
                    continue;
                }
                let position = self.append_record(submission.log, submission.record);
                let (mailbox, id) = (submission.log.mailbox, submission.compute_id());
                if behavior == MixingBehavior::ResubmitRecords {
                    forged_entries.push(ManifestEntry::new(mailbox, position, &id, salt));
                    continue;
                }
                let count = if behavior == MixingBehavior::RepeatFingerprint { 2 } else { 1 };
                entries.extend(
                    (0..count).map(|it| ManifestEntry::new(mailbox, position + it, &id, salt)),
                );
                if behavior == MixingBehavior::ForgeFingerprint {
                    forged_entries.push(ManifestEntry::new(mailbox, position + 1, &id, salt));
                }
            }
            entries.extend(vec![cover; self.mixing.cover_counts.1]);
            let log = get_manifest_log(self.get_slot(slot).period);
            for (index, entries) in [(0, entries), (1, forged_entries)] {
                let parts = ManifestPart::encode_entries(BatchId { slot, index }, &entries);
                self.ledger.logs.entry(log).or_default().extend(parts);
            }
        }
    }

    /// Unlike a real server it waits neither for the release nor for the hold.
    fn answer_upload(&mut self, upload: &PaddedUpload) -> UploadAnswer {
        if upload.release_ms < self.mixing.read_clock_ms() {
            return UploadAnswer::default();
        }
        let open_slots = self.ledger.network.get_open_slots(self.ledger.time_ms);
        let is_settled = upload.slots.clone().all(|slot| open_slots.contains(&slot))
            && !matches!(self.mixing.behavior, MixingBehavior::RejectUpload(_));
        let acceptance = upload.submission.as_ref().and_then(|it| self.accept(it).ok());
        UploadAnswer { is_settled, acceptance }
    }

    fn accept(&mut self, submission: &EnvelopeSubmission) -> Result<Acceptance, Rejection> {
        let slots = Vec::from_iter(submission.envelopes.iter().map(|it| self.get_slot(it.slot)));
        let beacon = create_beacon(submission.beacon_number);
        let has_key = |&key_number: &u64| {
            let slot_keys = slots.iter().map(|&slot| SlotKey { slot, key_number, key: KEY });
            submission.verify(&self.ledger.network, &beacon, &Vec::from_iter(slot_keys)).is_ok()
        };
        let key_number =
            (0..=self.get_key_number()).rfind(has_key).expect("an envelope is invalid");
        let is_abandoned = key_number < self.get_key_number();
        let behavior = self.mixing.behavior;
        let mut positions = Vec::new();
        for (envelope, slot) in submission.envelopes.iter().zip(&slots) {
            let batch = BatchId { slot: slot.number, index: 0 };
            let stored = StoredEnvelope::new(submission, envelope, batch, key_number).encode();
            let is_retained = self.is_retained(slot.get_envelope_log());
            let log = self.ledger.logs.entry(slot.get_envelope_log()).or_default();
            let position = log.iter().position(|it| *it == stored[0] && is_retained);
            positions.push(position.unwrap_or(log.len()) as u64);
            if position.is_none() {
                if slots[0].end_ms <= self.ledger.time_ms || is_abandoned {
                    return Err(Rejection::Expired);
                }
                log.extend(stored);
                let records = self.mixing.batches.entry(slot.number).or_default();
                records.push((decrypt_envelope(envelope, slot), behavior));
            }
        }
        match behavior {
            MixingBehavior::RejectUpload(rejection) => return Err(rejection),
            MixingBehavior::ForgeFingerprint => return Err(Rejection::Overloaded),
            _ => {}
        }
        let (checkpoint, state, _) = self.certify_view(&Nonce([0; 32]));
        let prove_envelope = |(slot, position): (&MixingSlot, u64)| {
            let (log, end) = (slot.get_envelope_log(), position + ENVELOPE_RECORD_COUNT);
            let head = self.prove_head(log);
            let page = self.ledger.create_page(log, head.head.length, position..end);
            EnvelopeProof { head, position, page }
        };
        let envelopes = slots.iter().zip(positions).map(prove_envelope).collect();
        Ok(Acceptance { checkpoint, state, envelopes })
    }

    fn certify_view(&mut self, nonce: &Nonce) -> (Checkpoint, MixingProof, NonceProof) {
        let query = MailboxQuery(vec![LogId { period: 0, mailbox: 0 }]);
        let (heads, nonce_proof) = self.ledger.create_heads(nonce, &query);
        let logs = self.ledger.logs.keys().filter(|log| self.is_retained(**log));
        let tables = logs.filter(|log| TableKind::from_table(log.period) != TableKind::Mailboxes);
        let mut tables = Vec::from_iter(tables.map(|log| log.period));
        tables.dedup();
        let key_digest = KeyAnnouncement::hash_key(&KEY);
        let view = MixingView {
            beacon: create_beacon((self.ledger.time_ms / BEACON_INTERVAL_MS) as u32),
            keys: vec![KeyAnnouncement {
                number: self.get_key_number(),
                first_slot: 0,
                key_digest,
            }],
            first_unfinished_batch: BatchId { slot: self.mixing.first_unfinished_slot, index: 0 },
            tables: tables.into_iter().map(|it| (it, self.build_table(it).get_root())).collect(),
            server_state_digest: Digest([0; 32]),
        };
        let (state_digest, mut header) = (view.compute_digest(), heads.checkpoint.header);
        if let Some(period) = self.mixing.extended_period {
            header.period_roots.insert(0, Digest([0; 32]));
            header.delay = Some(Delay {
                delivery_time_ms: header.time_ms,
                deletion_time_ms: header.time_ms + 1,
                extended_tables: vec![period],
            });
        }
        let record_beacon = self.ledger.prove_beacon().map(|proof| proof.beacon);
        header.control_digest = record_beacon.map_or(state_digest, |beacon| {
            BeaconProof { beacon, state_digest }.compute_control_digest()
        });
        (self.ledger.certify(header), MixingProof { record_beacon, view }, nonce_proof)
    }

    fn get_key_number(&self) -> u64 {
        self.ledger.network.get_config().parameters.min_key_number.into()
    }

    fn get_slot(&self, number: u64) -> MixingSlot {
        self.ledger.network.get_mixing_slot(number).unwrap()
    }

    /// Returns its position. A repeat keeps the earlier one.
    fn append_record(&mut self, log: LogId, record: Record) -> u64 {
        let records = self.ledger.logs.entry(log).or_default();
        let position = records.iter().position(|held| *held == record).unwrap_or_else(|| {
            records.push(record);
            records.len() - 1
        });
        position as u64
    }

    fn prove_head(&self, log: LogId) -> HeadProof {
        let path = self.build_table(log.period).prove_leaf(log.mailbox.into()).path;
        HeadProof { head: self.compute_head(log), path }
    }

    fn build_table(&self, table: u32) -> Tree {
        let mailboxes = 0..TableKind::from_table(table).get_log_count().unwrap();
        let hash_head = |mailbox| self.compute_head(LogId { period: table, mailbox }).hash_leaf();
        Tree::new(mailboxes.map(hash_head).collect())
    }

    fn compute_head(&self, log: LogId) -> Head {
        let records = self.ledger.logs.get(&log).into_iter().flatten();
        let leaves = Vec::from_iter(records.map(Record::hash_leaf));
        Head { length: leaves.len() as u64, root: compute_root(&leaves), allowance_full_us: 0 }
    }
}

fn create_beacon(number: u32) -> WorkBeacon {
    WorkBeacon { number, digest: Digest([number as u8; 32]) }
}

fn decrypt_envelope(envelope: &Envelope, slot: &MixingSlot) -> Submission {
    let (points, _) = envelope.sealed.row.0.as_chunks();
    let decode_point = |index: usize| CompressedRistretto(points[index]).decompress().unwrap();
    let decrypt_point = |index| (decode_point(index + 1) - decode_point(0)).compress().0;
    let plaintexts = SlicePlaintexts(vec![std::array::from_fn(decrypt_point)]).extract_plaintexts();
    let (mailbox, record) = slot.create_record(&plaintexts[0].decode(slot.get_log_count()));
    Submission { log: LogId { period: slot.period, mailbox }, record, work: None }
}
