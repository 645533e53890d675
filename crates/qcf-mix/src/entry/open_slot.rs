//! A slot that takes envelopes.

use std::{
    collections::{HashMap, HashSet},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;
use qcf_crypto::{Digest, hash::hash_parts, sealing::OpeningKey};
use qcf_protocol::{
    constants::INNER_ENVELOPE_SIZE,
    envelope::{MixRejection, OpenedEnvelope, SlotSecret, VerifiedOffer},
};

use crate::{
    cover::{get_cover_limit, get_envelope_limit},
    error::{Result, require},
    space::{HEADROOM, compute_room},
    table::{Row, Table},
};

impl Row for OpenedEnvelope {
    const SIZE: usize = 32 + INNER_ENVELOPE_SIZE;
    type Header = ();
}

/// The hash of each inner envelope, by the hash of its ticket.
pub(super) type TicketIndex = HashMap<Digest, Digest>;

pub(super) struct OpenSlot {
    pub offer: VerifiedOffer,
    pub secret: SlotSecret,
    pub key: OpeningKey,
    /// For a late batch: the clients' envelopes in the slot's first batch.
    earlier_count: usize,
    /// Locked after `ticket_index`, and never during I/O.
    reservations: Mutex<Reservations>,
    /// Changed only while `ticket_index` is locked.
    row_count: AtomicUsize,
    /// The envelopes, cover included, for which both mixes keep disk space.
    room: AtomicUsize,
    /// `None` once the slot is closed.
    ticket_index: Mutex<Option<TicketIndex>>,
    /// Locked during a sync.
    synced_row_count: Mutex<usize>,
    table: Table<OpenedEnvelope>,
}

#[derive(Clone, Default)]
struct Reservations {
    /// The hash of each ticket whose work is verified and whose envelope has not arrived.
    ticket_hashes: HashSet<Digest>,
    /// Whether an earlier process may have taken more.
    is_incomplete: bool,
    is_closed: bool,
}

impl OpenSlot {
    /// `table` is synced.
    pub fn load(
        offer: VerifiedOffer,
        secret: &SlotSecret,
        table: Table<OpenedEnvelope>,
        earlier_count: usize,
    ) -> Result<Self> {
        let (row_count, mut ticket_index) = (table.count_rows()?, HashMap::new());
        table.scan_rows(|_, envelope| {
            ticket_index.insert(envelope.ticket_hash, hash_parts(&[&envelope.inner.0]));
            Ok(())
        })?;
        Ok(Self {
            room: compute_room(offer.get_slot(), row_count).into(),
            offer,
            secret: secret.clone(),
            earlier_count,
            key: secret.derive_key(),
            reservations: Mutex::default(),
            row_count: row_count.into(),
            ticket_index: Some(ticket_index).into(),
            synced_row_count: row_count.into(),
            table,
        })
    }

    pub fn count_envelopes(&self) -> usize {
        self.row_count.load(Relaxed)
    }

    /// The caller has verified the work of `ticket_hash`. A repeat changes nothing.
    pub fn add_reservation(&self, ticket_hash: Digest) -> Result<()> {
        let ticket_index = self.ticket_index.lock();
        let ticket_index = ticket_index.as_ref().ok_or(MixRejection::Closed)?;
        if !ticket_index.contains_key(&ticket_hash) && !self.is_reserved(&ticket_hash) {
            self.require_room()?;
            require(self.count_free_room() > 0, MixRejection::DiskFull)?;
            let mut reservations = self.reservations.lock();
            require(!reservations.is_closed, MixRejection::Closed)?;
            reservations.ticket_hashes.insert(ticket_hash);
        }
        Ok(())
    }

    pub fn is_reserved(&self, ticket_hash: &Digest) -> bool {
        self.reservations.lock().ticket_hashes.contains(ticket_hash)
    }

    /// Reservations are not stored, so after a restart any number of envelopes may be on their way.
    pub fn mark_recovered(&self) {
        self.reservations.lock().is_incomplete = true;
    }

    /// Refuses all later reservations, and returns whether an earlier one may still lack its envelope.
    pub fn close_reservations(&self) -> bool {
        let mut reservations = self.reservations.lock();
        reservations.is_closed = true;
        reservations.is_incomplete || !reservations.ticket_hashes.is_empty()
    }

    /// Fails if the slot's pass limit allows no further envelope.
    pub fn require_room(&self) -> Result<()> {
        let limit = get_envelope_limit(self.offer.get_slot());
        require(self.earlier_count + self.count_tickets() < limit, MixRejection::SlotFull)
    }

    /// Counts the envelopes and the reservations.
    pub fn count_tickets(&self) -> usize {
        self.count_envelopes() + self.reservations.lock().ticket_hashes.len()
    }

    pub fn get_room(&self) -> usize {
        self.room.load(Relaxed)
    }

    pub fn raise_room(&self, room: usize) {
        self.room.fetch_max(room, Relaxed);
    }

    pub fn is_short_of_room(&self) -> bool {
        self.count_free_room() < HEADROOM / 2
            && self.get_room() < compute_room(self.offer.get_slot(), self.count_tickets())
    }

    fn count_free_room(&self) -> usize {
        self.get_room()
            .saturating_sub(get_cover_limit(self.offer.get_slot()) + self.count_tickets())
    }

    /// Returns once every envelope that was appended before is synced.
    pub fn sync(&self) -> Result<()> {
        let mut synced_row_count = self.synced_row_count.lock();
        let row_count = self.count_written_rows();
        if *synced_row_count < row_count {
            self.table.sync()?;
            *synced_row_count = row_count;
        }
        Ok(())
    }

    /// Refuses all later envelopes. It succeeds once.
    pub fn close(&self) -> Result<TicketIndex> {
        Ok(self.ticket_index.lock().take().ok_or(MixRejection::Closed)?)
    }

    /// Gives an empty late batch the unused reservations and the `ticket_index` of the closed `first` one.
    pub fn inherit_tickets(&self, first: &Self, ticket_index: TicketIndex) {
        *self.ticket_index.lock() = Some(ticket_index);
        *self.reservations.lock() = first.reservations.lock().clone();
    }

    pub fn read_envelopes(&self) -> Result<Vec<OpenedEnvelope>> {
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

    /// Returns whether `envelope` is new.
    pub fn append(&self, envelope: &OpenedEnvelope) -> Result<bool> {
        let inner_hash = hash_parts(&[&envelope.inner.0]);
        let mut ticket_index = self.ticket_index.lock();
        let ticket_index = ticket_index.as_mut().ok_or(MixRejection::Closed)?;
        if let Some(stored_hash) = ticket_index.get(&envelope.ticket_hash) {
            return require(*stored_hash == inner_hash, MixRejection::Invalid).map(|()| false);
        }
        if !self.is_reserved(&envelope.ticket_hash) {
            self.require_room()?;
            // An earlier process may have reserved the ticket.
            let may_be_reserved = self.reservations.lock().is_incomplete;
            require(may_be_reserved || self.count_free_room() > 0, MixRejection::DiskFull)?;
        }
        self.table.write_row(self.count_envelopes(), envelope)?;
        ticket_index.insert(envelope.ticket_hash, inner_hash);
        self.row_count.fetch_add(1, Relaxed);
        self.reservations.lock().ticket_hashes.remove(&envelope.ticket_hash);
        Ok(true)
    }
}
