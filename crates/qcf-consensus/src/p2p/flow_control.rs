//! Bounds the bytes that each peer can make this server decrypt and hold. The network library
//! limits only the number of messages, and any of them may have 5 MiB.
//!
//! A budget belongs to the peer's key, so a new connection does not renew it.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use qcf_protocol::constants::MIN_SERVER_COUNT;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep_until},
};

use crate::{MAX_PEER_MESSAGE_SIZE, PeerKey};

/// Divided among the roster. It fits a link of 1 Gbit/s, of which f peers get a quarter.
const TOTAL_BYTES_PER_S: usize = 96 << 20;
/// What a peer may send at once.
pub const BURST_BYTES: usize = MAX_PEER_MESSAGE_SIZE + (1 << 20);
/// What this server holds of one peer's messages.
pub(super) const RECEIVE_BUDGET_BYTES: usize = 16 << 20;
/// What may wait to be sent to a peer with each of the two priorities.
pub(super) const SEND_BUDGET_BYTES: usize = 16 << 20;
/// Any frame costs a system call and several task switches. At 40 servers a peer may send 490 a
/// second, and an honest one sends about 70.
pub const MIN_FRAME_COST_BYTES: usize = 5 << 10;
/// Smaller frames, such as votes, which the engine keeps, do not count as held. The queues of the
/// channels bound their number.
const MIN_HELD_FRAME_SIZE: usize = 512;

const _: () = assert!(RECEIVE_BUDGET_BYTES >= 2 * MAX_PEER_MESSAGE_SIZE);

/// Returns the bytes a second that are read from one peer in a roster of `server_count`.
pub fn get_peer_byte_rate(server_count: usize) -> usize {
    TOTAL_BYTES_PER_S / server_count.max(MIN_SERVER_COUNT)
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

    /// Returns once the next frame of `peer` may be read.
    pub(super) async fn wait_for_balance(&self, peer: PeerKey) {
        let paid_time = *self.get_budget(peer).paid_time.lock();
        let burst = self.get_duration(BURST_BYTES);
        if paid_time > Instant::now() + burst {
            sleep_until(paid_time - burst).await;
        }
    }

    /// Charges `frame` to `peer`, and returns it once the peer is within its memory.
    pub(super) async fn charge_receive(&self, peer: PeerKey, frame: Bytes) -> Bytes {
        let budget = self.get_budget(peer);
        let cost = self.get_duration(frame.len().max(MIN_FRAME_COST_BYTES));
        {
            let mut paid_time = budget.paid_time.lock();
            *paid_time = Instant::now().max(*paid_time) + cost;
        }
        if frame.len() < MIN_HELD_FRAME_SIZE {
            return frame;
        }
        let permits = budget.receive_bytes.clone().acquire_many_owned(frame.len() as u32).await;
        let permits = permits.expect("the semaphore is never closed");
        Bytes::from_owner(ChargedBytes { bytes: frame, _permits: permits })
    }

    /// Returns how long a peer takes to earn `size` bytes.
    fn get_duration(&self, size: usize) -> Duration {
        let rate = get_peer_byte_rate(self.0.lock().server_count);
        Duration::from_secs_f64(size as f64 / rate as f64)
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
        budgets.set_peers(48, |_| true);
        // 2 MiB a second after a burst of 6 MiB, so 10 MiB take 2 s.
        for (peer, frame_size, frame_count) in [(1, 2 << 20, 5), (2, 1, 2048)] {
            let start = Instant::now();
            for _ in 0..frame_count {
                budgets.charge_receive(PublicKey([peer; 32]), vec![0; frame_size].into()).await;
                budgets.wait_for_balance(PublicKey([peer; 32])).await;
            }
            assert!((1990..=2010).contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
        }
    }
}
