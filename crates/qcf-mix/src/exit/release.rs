//! The records that an exit submits for a slot, and the sealing of their answers.

use std::{
    collections::HashSet,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::{
    LogId, Network, Receipt, Record, Slot,
    constants::{ANSWER_SIZE, MAX_GROUP_RECORD_COUNT},
    envelope::{AnswerSecret, InnerEnvelope, SealedAnswer, SignedCount, SlotSecret},
    record::compute_record_id,
};
use rand::{CryptoRng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use rayon::prelude::*;

use crate::{
    Result,
    cover::create_cover,
    table::{Row, Table},
};

/// The content of a release file.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ReleaseContent {
    batch_count: SignedCount,
    /// Distinct, valid and shuffled.
    records: Vec<ReleasedRecord>,
    /// One for each envelope, in the order of the batch.
    answer_secrets: Vec<AnswerSecret>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ReleasedRecord {
    log: LogId,
    record: Record,
    /// The first envelope of the batch that holds the record; `None` for the exit's cover. A repeat
    /// gets no receipt: sealing one for each would let a lying entry slow down one sender's group,
    /// and so learn which group holds her record.
    position: Option<u32>,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct AnswerHeader {
    /// The latest epoch of the receipts.
    pub epoch: u64,
    pub record_count: u32,
}

impl Row for SealedAnswer {
    const SIZE: usize = ANSWER_SIZE;
    type Header = AnswerHeader;
}

/// A release that is fixed on disk, and cut into the same groups after every restart.
pub struct Release {
    slot: Slot,
    content: ReleaseContent,
    /// In the order of the batch. Receipts go there as they arrive, and take no memory.
    answers: Table<SealedAnswer>,
    is_answered: Vec<AtomicBool>,
    epoch: AtomicU64,
    /// Set once every envelope has its answer.
    header: OnceLock<AnswerHeader>,
}

impl ReleaseContent {
    /// Opens `envelopes`, drops repeats and whatever a block would refuse, adds cover and shuffles.
    /// One key and one batch always give the same records in the same order. Any other batch gets
    /// independent cover, or the difference of two releases would be that of their batches.
    pub fn build(
        network: &Network,
        slot: &Slot,
        secret: &SlotSecret,
        batch_count: SignedCount,
        envelopes: &[InnerEnvelope],
        is_released: impl Fn(&InnerEnvelope) -> bool + Sync,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let key = secret.derive_key();
        let open_envelope = |envelope: &InnerEnvelope| {
            let opened = envelope.open(network, slot, &key).filter(|_| !is_released(envelope))?;
            Some((compute_record_id(opened.log, &opened.record.hash_leaf()), opened))
        };
        let contents: Vec<_> = envelopes.par_iter().map(open_envelope).collect();
        let ids = Vec::from_iter(contents.iter().map(|content| Some(content.as_ref()?.0)));
        let batch_digest = hash_labeled("qcf-v2-batch", &(slot.number, ids));
        let release_rng = &mut StdRng::from_seed(*secret.derive_release_seed(&batch_digest));
        let create_record = |(log, record)| ReleasedRecord { log, record, position: None };
        let mut records =
            Vec::from_iter(create_cover(slot, release_rng).into_iter().map(create_record));
        records.reserve_exact(contents.len());
        let (mut record_ids, mut answer_secrets) = (HashSet::new(), Vec::new());
        for (position, content) in (0..).zip(contents) {
            let Some((id, opened)) = content else {
                answer_secrets.push(AnswerSecret::generate(rng));
                continue;
            };
            let (log, record) = (opened.log, opened.record);
            if slot.check_record(log, &record).is_ok() && record_ids.insert(id) {
                records.push(ReleasedRecord { log, record, position: Some(position) });
            }
            answer_secrets.push(opened.answer_secret);
        }
        records.shuffle(release_rng);
        Self { batch_count, records, answer_secrets }
    }

    pub fn count_records(&self) -> usize {
        self.records.len()
    }
}

impl Release {
    pub(super) fn new(slot: Slot, content: ReleaseContent, answers: Table<SealedAnswer>) -> Self {
        let is_answered = content.answer_secrets.iter().map(|_| false.into()).collect();
        Self { slot, content, answers, is_answered, epoch: 0.into(), header: OnceLock::new() }
    }

    pub fn get_slot(&self) -> &Slot {
        &self.slot
    }

    pub fn get_batch_count(&self) -> &SignedCount {
        &self.content.batch_count
    }

    /// Counts both covers too.
    pub fn count_records(&self) -> usize {
        self.content.count_records()
    }

    pub fn count_groups(&self) -> usize {
        self.count_records().div_ceil(MAX_GROUP_RECORD_COUNT)
    }

    /// `index` is below [`Self::count_groups`].
    pub fn get_group(&self, index: usize) -> Vec<(LogId, Record)> {
        self.get_records(index).iter().map(|released| (released.log, released.record)).collect()
    }

    /// Seals the answers to the envelopes of group `index`. `receipts` are in the group's order.
    pub fn answer_group(&self, index: usize, receipts: &[Receipt]) -> Result<()> {
        for (released, receipt) in self.get_records(index).iter().zip(receipts) {
            assert_eq!(released.record, receipt.get_proof().record, "receipt of another record");
            self.epoch.fetch_max(receipt.get_checkpoint().get_header().epoch, Relaxed);
            if let Some(position) = released.position {
                self.write_answer(position as usize, Some(receipt))?;
            }
        }
        Ok(())
    }

    /// Seals an answer without a receipt for every envelope that has none. The exit serves the
    /// answers from now on: if a crash loses them, the release on disk yields them again.
    pub(crate) fn complete_answers(&self) -> Result<(&Table<SealedAnswer>, AnswerHeader)> {
        for (position, is_answered) in self.is_answered.iter().enumerate() {
            if !is_answered.load(Relaxed) {
                self.write_answer(position, None)?;
            }
        }
        let (epoch, record_count) = (self.epoch.load(Relaxed), self.count_records() as u32);
        Ok((&self.answers, *self.header.get_or_init(|| AnswerHeader { epoch, record_count })))
    }

    /// Returns the result of [`Self::complete_answers`], if that has run.
    pub(super) fn get_answers(&self) -> Option<(&Table<SealedAnswer>, AnswerHeader)> {
        Some((&self.answers, *self.header.get()?))
    }

    fn get_records(&self, group_index: usize) -> &[ReleasedRecord] {
        let mut groups = self.content.records.chunks(MAX_GROUP_RECORD_COUNT);
        groups.nth(group_index).expect("the release has the group")
    }

    fn write_answer(&self, position: usize, receipt: Option<&Receipt>) -> Result<()> {
        let secret = &self.content.answer_secrets[position];
        let proof = receipt.and_then(|receipt| receipt.get_proof().to_log_proof());
        let answer = secret.seal(proof.as_ref(), &mut rand::rng());
        self.answers.write_row(position, &answer)?;
        self.is_answered[position].store(true, Relaxed);
        Ok(())
    }
}
