//! The memory budget of a listener, and each connection's use of it.

use std::{
    io::IoSlice,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;

use crate::{ChannelError, segments::PREFIX_BYTES};

/// Once half of the budget is in use, one connection may hold this fraction of it.
const CONNECTION_SHARE_DIVISOR: usize = 64;
/// The frames around a body. With them, unread responses without a body count as a backlog too.
const RESPONSE_FRAMING_BYTES: u64 = 24;

/// The bytes that all requests in progress may hold.
pub struct Budget {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self { limit_bytes, used_bytes: AtomicUsize::new(0) })
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    pub fn is_contended(&self) -> bool {
        self.used_bytes.load(Relaxed) > self.limit_bytes / 2
    }
}

/// One connection's use of a [`Budget`], and its progress in reading responses.
pub struct Account {
    budget: Arc<Budget>,
    used_bytes: AtomicUsize,
    enqueued_bytes: AtomicU64,
    dequeued_bytes: AtomicU64,
    /// How long the last response waited to be written.
    write_delay: Mutex<Duration>,
}

impl Account {
    pub fn new(budget: Arc<Budget>) -> Arc<Self> {
        Arc::new(Self {
            budget,
            used_bytes: 0.into(),
            enqueued_bytes: 0.into(),
            dequeued_bytes: 0.into(),
            write_delay: Mutex::default(),
        })
    }

    pub fn create_reservation(self: &Arc<Self>) -> Reservation {
        Reservation { account: self.clone(), byte_count: 0 }
    }

    /// Returns whether a request is in progress or a response waits to be written.
    pub fn is_in_use(&self) -> bool {
        self.used_bytes.load(Relaxed) > 0 || self.get_enqueued_bytes() > self.get_dequeued_bytes()
    }

    /// Returns the total size of the responses that were handed to HTTP/2.
    pub fn get_enqueued_bytes(&self) -> u64 {
        self.enqueued_bytes.load(Relaxed)
    }

    /// Returns how many of the enqueued bytes were written or canceled.
    pub fn get_dequeued_bytes(&self) -> u64 {
        self.dequeued_bytes.load(Relaxed)
    }
}

/// The part of the listener's memory budget that one request holds, released on drop.
pub struct Reservation {
    account: Arc<Account>,
    byte_count: usize,
}

impl Reservation {
    /// Grows the reservation by `byte_count`. Under contention the heaviest connections fail first.
    pub fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), ChannelError> {
        let Account { budget, used_bytes, .. } = &*self.account;
        let exceeds_share =
            used_bytes.load(Relaxed) > budget.limit_bytes / CONNECTION_SHARE_DIVISOR;
        let limit_bytes = if exceeds_share { budget.limit_bytes / 2 } else { budget.limit_bytes };
        budget
            .used_bytes
            .try_update(Relaxed, Relaxed, |used| {
                Some(used + byte_count).filter(|total| *total <= limit_bytes)
            })
            .map_err(|_| ChannelError::Overloaded)?;
        used_bytes.fetch_add(byte_count, Relaxed);
        self.byte_count += byte_count;
        Ok(())
    }

    /// Returns whether over three quarters of the listener's budget are in use.
    pub fn is_budget_low(&self) -> bool {
        self.account.budget.get_used_bytes() > self.account.budget.limit_bytes / 4 * 3
    }

    /// Returns an empty reservation of the same connection.
    pub fn create_sibling(&self) -> Self {
        self.account.create_reservation()
    }

    pub(crate) fn release_bytes(&mut self) {
        let byte_count = std::mem::take(&mut self.byte_count);
        self.account.used_bytes.fetch_sub(byte_count, Relaxed);
        self.account.budget.used_bytes.fetch_sub(byte_count, Relaxed);
    }

    /// Returns how long responses wait to be written to the connection of this request.
    pub fn get_write_delay(&self) -> Duration {
        let has_backlog = self.account.get_enqueued_bytes() > self.account.get_dequeued_bytes();
        if has_backlog { *self.account.write_delay.lock() } else { Duration::ZERO }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.release_bytes();
    }
}

/// A response body or a segment, which keeps its reservation until it is written or discarded.
pub struct QueuedBody {
    /// `prefix[prefix_offset..]` precedes `bytes`.
    prefix: [u8; PREFIX_BYTES],
    prefix_offset: usize,
    bytes: Bytes,
    reservation: Reservation,
    enqueue_time: Instant,
    reference: Option<Arc<()>>,
}

impl QueuedBody {
    pub fn new(prefix: Option<[u8; PREFIX_BYTES]>, bytes: Bytes, reservation: Reservation) -> Self {
        let body = Self {
            prefix: prefix.unwrap_or_default(),
            prefix_offset: if prefix.is_some() { 0 } else { PREFIX_BYTES },
            bytes,
            reservation,
            enqueue_time: Instant::now(),
            reference: None,
        };
        let size = RESPONSE_FRAMING_BYTES + body.remaining() as u64;
        body.reservation.account.enqueued_bytes.fetch_add(size, Relaxed);
        body
    }

    /// Keeps `reference` for as long as the reservation.
    pub fn hold_reference(&mut self, reference: Arc<()>) {
        self.reference = Some(reference);
    }

    fn list_slices(&self) -> impl Iterator<Item = &[u8]> {
        [&self.prefix[self.prefix_offset..], &self.bytes]
            .into_iter()
            .filter(|slice| !slice.is_empty())
    }
}

impl Buf for QueuedBody {
    fn remaining(&self) -> usize {
        PREFIX_BYTES - self.prefix_offset + self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        self.list_slices().next().unwrap_or_default()
    }

    fn chunks_vectored<'a>(&'a self, output: &mut [IoSlice<'a>]) -> usize {
        let mut slice_count = 0;
        for (entry, slice) in output.iter_mut().zip(self.list_slices()) {
            *entry = IoSlice::new(slice);
            slice_count += 1;
        }
        slice_count
    }

    fn advance(&mut self, byte_count: usize) {
        let prefix_bytes = byte_count.min(PREFIX_BYTES - self.prefix_offset);
        self.prefix_offset += prefix_bytes;
        self.bytes.advance(byte_count - prefix_bytes);
        self.reservation.account.dequeued_bytes.fetch_add(byte_count as u64, Relaxed);
    }
}

impl Drop for QueuedBody {
    fn drop(&mut self) {
        *self.reservation.account.write_delay.lock() = self.enqueue_time.elapsed();
        self.advance(self.remaining());
        self.reservation.account.dequeued_bytes.fetch_add(RESPONSE_FRAMING_BYTES, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_connection_leaves_half_of_the_budget_to_the_others() {
        let budget = Budget::new(6400);
        let mut heavy = Account::new(budget.clone()).create_reservation();
        while heavy.reserve_bytes(100).is_ok() {}
        assert_eq!(heavy.byte_count, 3200);

        let reserve = || {
            let mut reservation = Account::new(budget.clone()).create_reservation();
            reservation.reserve_bytes(100).ok().map(|()| reservation)
        };
        let light: Vec<_> = std::iter::from_fn(reserve).collect();
        assert_eq!(light.len(), 32);

        drop((heavy, light));
        assert_eq!(budget.used_bytes.load(Relaxed), 0);
    }
}
