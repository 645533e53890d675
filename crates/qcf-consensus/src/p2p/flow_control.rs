//! Bounds the messages and bytes that each peer can make this server decrypt and hold.
//!
//! A budget belongs to the peer's key, so a new connection does not renew it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use qcf_protocol::constants::MIN_SERVER_COUNT;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, sleep_until},
};

use super::SILENCE_TIMEOUT;
use crate::{Channel, MAX_PEER_MESSAGE_SIZE, MESSAGE_BURST_COUNT};

/// Divided among the roster. It fits a link of 1 Gbit/s, of which f peers get a quarter.
const TOTAL_BYTES_PER_S: usize = 96 << 20;
/// What a peer may send at once.
pub const BURST_BYTES: usize = MAX_PEER_MESSAGE_SIZE + (1 << 20);
/// What this server holds of one peer's messages.
const RECEIVE_BUDGET_BYTES: usize = 16 << 20;
/// What may wait to be sent to a peer, of paced messages and of all others.
const SEND_BUDGET_BYTES: usize = 16 << 20;
/// Any frame costs a system call and several task switches. At 40 servers a peer may send 490 a
/// second, and an honest one sends about 70.
pub const MIN_FRAME_COST_BYTES: usize = 5 << 10;
/// Smaller frames, such as votes, which the engine keeps, do not count as held. The queues that they
/// wait in bound their number.
const MIN_HELD_FRAME_SIZE: usize = 512;
/// Shorter messages are not counted against a peer's send budget. Its queue bounds their number.
const MIN_COUNTED_SEND_SIZE: usize = 4 << 10;

const _: () = assert!(RECEIVE_BUDGET_BYTES >= 2 * MAX_PEER_MESSAGE_SIZE);

/// Returns the bytes a second that are read from one peer in a roster of `server_count`.
pub fn get_peer_byte_rate(server_count: usize) -> usize {
    TOTAL_BYTES_PER_S / server_count.max(MIN_SERVER_COUNT)
}

/// A token bucket for each channel, which fills at [`Channel::get_message_rate_per_s`].
pub struct MessageRateLimiter {
    /// A bucket holds the tokens of this duration, and [`MESSAGE_BURST_COUNT`] more.
    burst_duration: Duration,
    /// When each bucket is full.
    full_times: [Duration; Channel::ALL.len()],
}

pub(super) struct PeerBudget {
    server_count: AtomicUsize,
    /// The origin of the times of both limiters.
    start_time: Instant,
    send_limiter: Mutex<MessageRateLimiter>,
    receive_limiter: Mutex<MessageRateLimiter>,
    /// When everything that the peer has sent is paid for at its rate.
    paid_time: Mutex<Instant>,
    receive_bytes: Arc<Semaphore>,
    /// For the messages that are not paced, and for those that are.
    send_bytes: [Arc<Semaphore>; 2],
}

/// Returns its permits when the last slice of `bytes` is dropped.
struct ChargedBytes {
    bytes: Bytes,
    _permits: OwnedSemaphorePermit,
}

impl MessageRateLimiter {
    pub fn for_sender() -> Self {
        Self { burst_duration: Duration::ZERO, full_times: Default::default() }
    }

    /// After a pause that a connection survives, the receiver reads its backlog at once.
    pub fn for_receiver() -> Self {
        Self { burst_duration: SILENCE_TIMEOUT, ..Self::for_sender() }
    }

    /// `now` counts from any fixed origin. Fails with the time until `channel` has a token.
    pub fn take_token(&mut self, channel: Channel, now: Duration) -> Result<(), Duration> {
        let interval = Duration::from_secs(1) / channel.get_message_rate_per_s();
        let full_time = self.full_times[channel as usize].max(now) + interval;
        let latest_time = now + self.burst_duration + interval * MESSAGE_BURST_COUNT;
        if full_time > latest_time {
            return Err(full_time - latest_time);
        }
        self.full_times[channel as usize] = full_time;
        Ok(())
    }
}

impl PeerBudget {
    pub(super) fn new(server_count: usize) -> Self {
        Self {
            server_count: AtomicUsize::new(server_count),
            start_time: Instant::now(),
            send_limiter: Mutex::new(MessageRateLimiter::for_sender()),
            receive_limiter: Mutex::new(MessageRateLimiter::for_receiver()),
            paid_time: Mutex::new(Instant::now()),
            receive_bytes: Arc::new(Semaphore::new(RECEIVE_BUDGET_BYTES)),
            send_bytes: [(); 2].map(|()| Arc::new(Semaphore::new(SEND_BUDGET_BYTES))),
        }
    }

    pub(super) fn set_server_count(&self, server_count: usize) {
        self.server_count.store(server_count, Relaxed);
    }

    /// Returns once the next frame may be read.
    pub(super) async fn wait_for_balance(&self) {
        let (paid_time, burst) = (*self.paid_time.lock(), self.get_duration(BURST_BYTES));
        if paid_time > Instant::now() + burst {
            sleep_until(paid_time - burst).await;
        }
    }

    /// Charges a received frame or fragment of `size` bytes to the peer's rate.
    pub(super) fn charge_frame(&self, size: usize) {
        let cost = self.get_duration(size.max(MIN_FRAME_COST_BYTES));
        let mut paid_time = self.paid_time.lock();
        *paid_time = Instant::now().max(*paid_time) + cost;
    }

    /// Returns `frame` once the peer is within its memory.
    pub(super) async fn hold_frame(&self, frame: Bytes) -> Bytes {
        if frame.len() < MIN_HELD_FRAME_SIZE {
            return frame;
        }
        let permits = self.receive_bytes.clone().acquire_many_owned(frame.len() as u32).await;
        let permits = permits.expect("the semaphore is never closed");
        Bytes::from_owner(ChargedBytes { bytes: frame, _permits: permits })
    }

    /// Takes back the charge for `size` bytes. It never adds to the burst.
    pub(super) fn refund_receive(&self, size: usize) {
        let (mut paid_time, now) = (self.paid_time.lock(), Instant::now());
        *paid_time = now + (*paid_time - now).saturating_sub(self.get_duration(size));
    }

    /// Returns once a received message on `channel` is within its rate.
    pub(super) async fn wait_for_message_token(&self, channel: Channel) {
        let take_token =
            || self.receive_limiter.lock().take_token(channel, self.start_time.elapsed());
        while let Err(delay) = take_token() {
            sleep(delay).await;
        }
    }

    /// Returns `None` if `channel` is over its rate, or the peer has left too much unread.
    pub(super) fn try_charge_send(&self, channel: Channel, bytes: Bytes) -> Option<Bytes> {
        self.send_limiter.lock().take_token(channel, self.start_time.elapsed()).ok()?;
        if bytes.len() < MIN_COUNTED_SEND_SIZE {
            return Some(bytes);
        }
        let semaphore = self.send_bytes[usize::from(channel.is_paced(bytes.len()))].clone();
        let permits = semaphore.try_acquire_many_owned(bytes.len() as u32).ok()?;
        Some(Bytes::from_owner(ChargedBytes { bytes, _permits: permits }))
    }

    /// Returns how long the peer takes to earn `size` bytes.
    fn get_duration(&self, size: usize) -> Duration {
        let rate = get_peer_byte_rate(self.server_count.load(Relaxed));
        Duration::from_secs_f64(size as f64 / rate as f64)
    }
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn refunded_bytes_are_read_at_once_and_earn_no_credit() {
        let (budget, start) = (PeerBudget::new(48), Instant::now());
        for (refunded_size, expected_s) in [(4 << 20, 0), (0, 2)] {
            for _ in 0..5 {
                budget.charge_frame(2 << 20);
                budget.wait_for_balance().await;
                budget.refund_receive(refunded_size);
            }
            assert_eq!(start.elapsed().as_secs(), expected_s);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn peer_is_read_at_its_byte_rate_whatever_its_frame_size() {
        // 2 MiB a second after a burst of 6 MiB, so 10 MiB take 2 s.
        for (frame_size, frame_count) in [(2 << 20, 5), (1, 2048)] {
            let (budget, start) = (PeerBudget::new(48), Instant::now());
            for _ in 0..frame_count {
                budget.charge_frame(frame_size);
                budget.wait_for_balance().await;
            }
            assert!((1990..=2010).contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_of_a_short_pause_is_read_at_once_and_a_flood_at_the_rate_of_its_channel() {
        let (budget, start) = (PeerBudget::new(4), Instant::now());
        let mut sent_count = 0;
        while start.elapsed() < SILENCE_TIMEOUT {
            sent_count +=
                u32::from(budget.try_charge_send(Channel::Pending, Bytes::new()).is_some());
            sleep(Duration::from_millis(1)).await;
        }
        let rate_per_s = Channel::Pending.get_message_rate_per_s();
        for (message_count, expected_ms) in [(sent_count, 0..=0), (rate_per_s, 990..=1010)] {
            let start = Instant::now();
            for _ in 0..message_count {
                budget.wait_for_message_token(Channel::Pending).await;
            }
            assert!(expected_ms.contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
        }
    }
}
