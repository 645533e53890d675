//! A slot that takes envelopes.

use std::{
    collections::HashMap,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;
use qcf_crypto::{Digest, hash::hash_parts, sealing::OpeningKey};
use qcf_protocol::{
    constants::INNER_ENVELOPE_SIZE,
    envelope::{MixRejection, OpenedEnvelope, SlotSecret, VerifiedOffer},
};

use crate::{
    cover::get_envelope_limit,
    error::{Result, require},
    table::{Row, Table},
};

impl Row for OpenedEnvelope {
    const SIZE: usize = 32 + INNER_ENVELOPE_SIZE;
    type Header = ();
}

pub(super) struct OpenSlot {
    pub offer: VerifiedOffer,
    pub key: OpeningKey,
    /// The offers that clients got, less the envelopes that they uploaded.
    unused_offer_count: AtomicUsize,
    /// Changed only while `ticket_index` is locked.
    row_count: AtomicUsize,
    /// The hash of each inner envelope, by the hash of its ticket. `None` once the slot is closed.
    ticket_index: Mutex<Option<HashMap<Digest, Digest>>>,
    /// Locked during a sync, so that one sync covers all rows that were written during the last.
    synced_row_count: Mutex<usize>,
    table: Table<OpenedEnvelope>,
}

impl OpenSlot {
    /// `table` is synced.
    pub fn load(
        offer: VerifiedOffer,
        secret: &SlotSecret,
        table: Table<OpenedEnvelope>,
    ) -> Result<Self> {
        let (row_count, mut ticket_index) = (table.count_rows()?, HashMap::new());
        table.scan_rows(|_, envelope| {
            ticket_index.insert(envelope.ticket_hash, hash_parts(&[&envelope.inner.0]));
            Ok(())
        })?;
        Ok(Self {
            offer,
            key: secret.derive_key(),
            unused_offer_count: 0.into(),
            row_count: row_count.into(),
            ticket_index: Some(ticket_index).into(),
            synced_row_count: row_count.into(),
            table,
        })
    }

    pub fn count_envelopes(&self) -> usize {
        self.row_count.load(Relaxed)
    }

    pub fn has_unused_offers(&self) -> bool {
        self.unused_offer_count.load(Relaxed) > 0
    }

    pub fn add_unused_offers(&self, count: usize) {
        self.unused_offer_count.fetch_add(count, Relaxed);
    }

    pub fn require_room(&self) -> Result<()> {
        let limit = get_envelope_limit(self.offer.get_slot());
        require(self.count_envelopes() < limit, MixRejection::SlotFull)
    }

    /// Returns once `envelope` is synced, and whether it is new.
    pub fn store(&self, envelope: &OpenedEnvelope) -> Result<bool> {
        let is_new = self.append(envelope)?;
        let needed_row_count = self.count_envelopes();
        let mut synced_row_count = self.synced_row_count.lock();
        if *synced_row_count < needed_row_count {
            let row_count = self.count_written_rows();
            self.table.sync()?;
            *synced_row_count = row_count;
        }
        Ok(is_new)
    }

    /// Refuses all later envelopes, and returns the earlier ones. It succeeds once.
    pub fn close(&self) -> Result<Vec<OpenedEnvelope>> {
        self.ticket_index.lock().take().ok_or(MixRejection::Closed)?;
        let mut envelopes = Vec::with_capacity(self.count_envelopes());
        self.table.scan_rows(|_, envelope| {
            envelopes.push(envelope);
            Ok(())
        })?;
        Ok(envelopes)
    }

    fn count_written_rows(&self) -> usize {
        let _ticket_index = self.ticket_index.lock();
        self.count_envelopes()
    }

    fn append(&self, envelope: &OpenedEnvelope) -> Result<bool> {
        let inner_hash = hash_parts(&[&envelope.inner.0]);
        let mut ticket_index = self.ticket_index.lock();
        let ticket_index = ticket_index.as_mut().ok_or(MixRejection::Closed)?;
        if let Some(stored_hash) = ticket_index.get(&envelope.ticket_hash) {
            return require(*stored_hash == inner_hash, MixRejection::Invalid).map(|()| false);
        }
        self.require_room()?;
        self.table.write_row(self.count_envelopes(), envelope)?;
        ticket_index.insert(envelope.ticket_hash, inner_hash);
        self.row_count.fetch_add(1, Relaxed);
        self.unused_offer_count.update(Relaxed, Relaxed, |count| count.saturating_sub(1));
        Ok(true)
    }
}
