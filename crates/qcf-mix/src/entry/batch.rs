//! The envelopes that an entry sends to an exit, and the copying of their answers.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qcf_crypto::{Digest, ed25519::SigningKey};
use qcf_protocol::{
    Network, Slot, codec,
    envelope::{
        AnswerKey, InnerEnvelope, MixRejection, OpenedEnvelope, Part, PartItem, SealedAnswer,
        VerifiedOffer,
    },
};
use rand::CryptoRng;
use rayon::prelude::*;

use super::answers::{IndexedAnswers, StoredAnswer};
use crate::{Result, cover::create_cover, error::require, table::Table};

/// The clients' envelopes and the entry's cover, fixed on disk.
pub struct Batch {
    pub(super) slot: Slot,
    /// Sorted by `inner`, which is independent of the order of arrival.
    pub(super) items: Vec<BatchItem>,
    /// Whether it was read from disk, so that the exit may have it already.
    pub(crate) is_recovered: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct BatchItem {
    inner: InnerEnvelope,
    /// `None` for cover.
    ticket_hash: Option<Digest>,
    /// For cover. It is never written, since it holds the record.
    #[borsh(skip)]
    cover_key: Option<Arc<AnswerKey>>,
}

type CoverAnswer = (Arc<AnswerKey>, Option<SealedAnswer>);

/// The answers of a batch while they arrive, in any order.
pub struct AnswerDownload {
    pub(super) slot: Slot,
    pub(super) answers: Arc<IndexedAnswers>,
    /// For each item of the batch that is not cover: its row in `answers`.
    rows: Vec<Option<u32>>,
    /// By position in the batch, with the answer once it has arrived. Empty after a restart.
    cover: Mutex<HashMap<usize, CoverAnswer>>,
}

impl Batch {
    pub(super) fn build(
        offer: &VerifiedOffer,
        envelopes: Vec<OpenedEnvelope>,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let seal_cover = |(log, record)| {
            let (inner, key) = offer.seal_inner(log, &record, &mut rand::rng());
            BatchItem { inner, ticket_hash: None, cover_key: Some(Arc::new(key)) }
        };
        let slot = *offer.get_slot();
        let mut items: Vec<_> = create_cover(&slot, rng).into_par_iter().map(seal_cover).collect();
        items.extend(envelopes.into_iter().map(|OpenedEnvelope { ticket_hash, inner }| {
            BatchItem { inner, ticket_hash: Some(ticket_hash), cover_key: None }
        }));
        items.par_sort_unstable_by(|left, right| left.inner.cmp(&right.inner));
        Self { slot, items, is_recovered: false }
    }

    /// Counts the cover too.
    pub fn count_envelopes(&self) -> usize {
        self.items.len()
    }

    #[cfg(test)]
    pub(crate) fn list_cover_mailboxes(&self) -> impl Iterator<Item = Option<u32>> {
        self.items.iter().map(|item| Some(item.cover_key.as_ref()?.log.mailbox))
    }

    /// `index` is below [`PartItem::count_parts`].
    pub fn sign_part(
        &self,
        network: &Network,
        index: u32,
        key: &SigningKey,
    ) -> Part<InnerEnvelope> {
        let range = InnerEnvelope::get_part_range(self.items.len(), index);
        let items =
            self.items[range.expect("the batch has the part")].iter().map(|item| item.inner);
        Part::sign(network, &self.slot, self.items.len() as u32, index, items.collect(), key)
    }
}

impl AnswerDownload {
    pub(super) fn new(batch: &Batch, table: Table<StoredAnswer>) -> Self {
        let positions = batch.items.iter().enumerate();
        let mut tickets: Vec<_> =
            positions.filter_map(|(position, item)| Some((item.ticket_hash?, position))).collect();
        tickets.sort_unstable();
        let mut rows = vec![None; batch.items.len()];
        (0..).zip(&tickets).for_each(|(row, (_, position))| rows[*position] = Some(row));
        let ticket_hashes = tickets.iter().map(|(ticket_hash, _)| *ticket_hash).collect();
        let answers = Arc::new(IndexedAnswers { table, ticket_hashes, epoch: 0.into() });
        let cover = (batch.items.iter().enumerate())
            .filter_map(|(position, item)| Some((position, (item.cover_key.clone()?, None))));
        Self { slot: batch.slot, answers, rows, cover: Mutex::new(cover.collect()) }
    }

    /// Verifies and writes the answers of `part`, whose receipts are of `epoch` at most.
    pub fn add_part(&self, network: &Network, epoch: u64, part: &Part<SealedAnswer>) -> Result<()> {
        let positions = part.verify(network, &self.slot, self.rows.len())?;
        require(epoch <= network.get_config().epoch, MixRejection::Invalid)?;
        let IndexedAnswers { table, ticket_hashes, epoch: latest_epoch } = &*self.answers;
        latest_epoch.fetch_max(epoch, Relaxed);
        for (row, &answer) in self.rows[positions.clone()].iter().zip(&part.items) {
            if let Some(row) = row.map(|row| row as usize) {
                table.write_row(row, &StoredAnswer { ticket_hash: ticket_hashes[row], answer })?;
            }
        }
        let mut cover = self.cover.lock();
        for (position, &answer) in positions.zip(&part.items) {
            cover.entry(position).and_modify(|(_, stored)| *stored = Some(answer));
        }
        Ok(())
    }

    /// Returns whether each cover record of a complete download has a valid receipt. An exit cannot
    /// tell cover from the clients' records, so one that drops a mailbox's records drops its cover too.
    ///
    /// Nothing that the entry sends may depend on the result, or the exit would learn which of the
    /// records that it dropped were cover.
    pub fn verify_cover(&self, network: &Network) -> bool {
        let mut checkpoints = HashMap::new();
        let verify_answer = |(key, answer): CoverAnswer| {
            let proof = key.open(&answer?).ok()??;
            let checkpoint = match checkpoints.entry(codec::encode(&proof.checkpoint)) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    entry.insert(proof.checkpoint.clone().verify(network).ok()?)
                }
            };
            proof.verify_under(network, checkpoint.clone()).ok()
        };
        let cover = std::mem::take(&mut *self.cover.lock());
        cover.into_values().map(verify_answer).all(|receipt| receipt.is_some())
    }
}
