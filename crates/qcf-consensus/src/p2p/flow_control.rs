//! Bounds the bytes that each peer can make this server decrypt and hold. The network library
//! limits only the number of messages, and any of them may have 5 MiB.
//!
//! A budget belongs to the peer's key, so a new connection does not renew it.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep_until},
};

use crate::{MAX_PEER_MESSAGE_SIZE, PeerKey};

/// Divided among the roster. A third of it takes about a fifth of a core to receive and decrypt.
const TOTAL_BYTES_PER_S: usize = 512 << 20;
const MAX_PEER_BYTES_PER_S: usize = 64 << 20;
/// What a peer may send at once, and what this server holds of its messages.
pub(super) const RECEIVE_BUDGET_BYTES: usize = 16 << 20;
/// What may wait to be sent to a peer with each of the two priorities.
pub(super) const SEND_BUDGET_BYTES: usize = 16 << 20;
/// Receiving any frame costs about as much as decrypting this many bytes.
const MIN_FRAME_COST_BYTES: usize = 8 << 10;
/// Smaller frames, such as votes, which the engine keeps, do not count as held. The queues of the
/// channels bound their number.
const MIN_HELD_FRAME_SIZE: usize = 512;

const _: () = assert!(RECEIVE_BUDGET_BYTES >= 2 * MAX_PEER_MESSAGE_SIZE);

/// Returns the bytes a second that are read from one peer in a roster of `server_count`.
pub fn get_peer_byte_rate(server_count: usize) -> usize {
    (TOTAL_BYTES_PER_S / server_count.max(1)).min(MAX_PEER_BYTES_PER_S)
}

#[derive(Default)]
pub(super) struct PeerBudgets(Mutex<Roster>);

#[derive(Default)]
struct Roster {
    server_count: usize,
    budgets: HashMap<PeerKey, Arc<PeerBudget>>,
}

pub(super) struct PeerBudget {
    /// When everything that the peer has sent is paid for at its rate.
    paid_time: Mutex<Instant>,
    receive_bytes: Arc<Semaphore>,
    /// By priority.
    send_bytes: [Arc<Semaphore>; 2],
}

/// Returns its permits when the last slice of `bytes` is dropped.
struct ChargedBytes {
    bytes: Bytes,
    _permits: OwnedSemaphorePermit,
}

impl PeerBudgets {
    pub(super) fn set_peers(&self, server_count: usize, is_tracked: impl Fn(&PeerKey) -> bool) {
        let mut roster = self.0.lock();
        roster.server_count = server_count;
        roster.budgets.retain(|key, _| is_tracked(key));
    }

    pub(super) fn get_budget(&self, peer: PeerKey) -> Arc<PeerBudget> {
        let create_budget = || PeerBudget {
            paid_time: Mutex::new(Instant::now()),
            receive_bytes: Arc::new(Semaphore::new(RECEIVE_BUDGET_BYTES)),
            send_bytes: [(); 2].map(|()| Arc::new(Semaphore::new(SEND_BUDGET_BYTES))),
        };
        self.0.lock().budgets.entry(peer).or_insert_with(|| Arc::new(create_budget())).clone()
    }

    /// Charges `frame` to `peer`, and returns it once the peer is within its rate and its memory.
    pub(super) async fn charge_receive(&self, peer: PeerKey, frame: Bytes) -> Bytes {
        let rate = get_peer_byte_rate(self.0.lock().server_count);
        let budget = self.get_budget(peer);
        let to_duration = |size: usize| Duration::from_secs_f64(size as f64 / rate as f64);
        let (now, burst) = (Instant::now(), to_duration(RECEIVE_BUDGET_BYTES));
        let paid_time = {
            let mut time = budget.paid_time.lock();
            *time = now.max(*time) + to_duration(frame.len().max(MIN_FRAME_COST_BYTES));
            *time
        };
        if paid_time > now + burst {
            sleep_until(paid_time - burst).await;
        }
        if frame.len() < MIN_HELD_FRAME_SIZE {
            return frame;
        }
        let permits = budget.receive_bytes.clone().acquire_many_owned(frame.len() as u32).await;
        let permits = permits.expect("the semaphore is never closed");
        Bytes::from_owner(ChargedBytes { bytes: frame, _permits: permits })
    }
}

impl PeerBudget {
    /// Returns `None` if the peer has left too much unread.
    pub(super) fn try_charge_send(&self, bytes: Bytes, has_priority: bool) -> Option<Bytes> {
        let semaphore = self.send_bytes[usize::from(has_priority)].clone();
        let permits = semaphore.try_acquire_many_owned(bytes.len() as u32).ok()?;
        Some(Bytes::from_owner(ChargedBytes { bytes, _permits: permits }))
    }
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use qcf_crypto::ed25519::PublicKey;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn peer_is_read_at_its_byte_rate_whatever_its_frame_size() {
        let budgets = PeerBudgets::default();
        budgets.set_peers(64, |_| true);
        // 8 MiB a second after a burst of 16 MiB, so 32 MiB take 2 s.
        for (peer, frame_size, frame_count) in [(1, 4 << 20, 8), (2, 1, 4096)] {
            let start = Instant::now();
            for _ in 0..frame_count {
                budgets.charge_receive(PublicKey([peer; 32]), vec![0; frame_size].into()).await;
            }
            assert!((1990..=2010).contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
        }
    }
}
