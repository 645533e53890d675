//! One direction of a peer connection, with the queues and rate limits of `qcf_consensus::p2p`.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use qcf_consensus::{
    Channel,
    p2p::{
        BURST_BYTES, MIN_FRAME_COST_BYTES, MessageRateLimiter, SLOW_FRAME_DURATION,
        get_peer_byte_rate,
    },
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{machine::Machine, network::Message};

/// Each of the sender's queues drops messages beyond this count, or beyond [`BUDGET_SIZE`].
const SEND_QUEUE_CAPACITY: usize = 1024;
/// The bytes that the receiver holds of a peer's messages.
const BUDGET_SIZE: usize = 16 << 20;
/// A smaller message does not count as held.
const MIN_HELD_SIZE: usize = 512;
/// The bytes that TCP takes from the sender before the receiver has read them.
const WINDOW_SIZE: usize = 4 << 20;
/// 1 Gbit/s.
pub const BYTE_TRANSMISSION_TIME: Duration = Duration::from_nanos(8);
/// The system calls and the encryption at each end.
const MESSAGE_COST: Duration = Duration::from_micros(10);
const BYTE_COST: Duration = Duration::from_nanos(1);
/// The network advances in steps, so work that ends within one step counts as done.
pub const STEP: Duration = Duration::from_millis(2);

pub struct Connection {
    pub byte_transmission_time: Duration,
    /// When the last paced message was read.
    transfer_time: SystemTime,
    /// The messages with priority and those without.
    send_queues: [SendQueue; 2],
    /// Each with its arrival time.
    in_flight: VecDeque<(SystemTime, Message)>,
    in_flight_size: usize,
    wire_idle_time: SystemTime,
    reader_idle_time: SystemTime,
    send_limiter: MessageRateLimiter,
    read_limiter: MessageRateLimiter,
    /// When everything that was read is paid for at the peer's byte rate.
    paid_time: SystemTime,
    unheld_size: Arc<Semaphore>,
}

/// Each message has its propagation delay.
#[derive(Default)]
pub(crate) struct SendQueue(pub VecDeque<(Duration, Message)>);

/// Counts as held until the receiver drops it.
struct HeldBytes {
    bytes: Vec<u8>,
    _permits: OwnedSemaphorePermit,
}

impl Default for Connection {
    fn default() -> Self {
        Self {
            byte_transmission_time: BYTE_TRANSMISSION_TIME,
            transfer_time: SystemTime::UNIX_EPOCH,
            send_queues: Default::default(),
            in_flight: VecDeque::new(),
            in_flight_size: 0,
            wire_idle_time: SystemTime::UNIX_EPOCH,
            reader_idle_time: SystemTime::UNIX_EPOCH,
            send_limiter: MessageRateLimiter::for_sender(),
            read_limiter: MessageRateLimiter::for_receiver(),
            paid_time: SystemTime::UNIX_EPOCH,
            unheld_size: Arc::new(Semaphore::new(BUDGET_SIZE)),
        }
    }
}

impl Connection {
    /// Returns whether an honest sender's rate limit admits one more message on `channel`.
    pub fn take_send_token(&mut self, channel: Channel, now: SystemTime) -> bool {
        take_token(&mut self.send_limiter, channel, now)
    }

    pub fn send_message(&mut self, message: Message, delay: Duration, now: SystemTime) {
        self.send_queues[usize::from(message.channel.is_bulk())].push_message(message, delay);
        self.transmit_messages(now);
    }

    /// Drops the messages that have not left the sender.
    pub fn clear_send_queues(&mut self) {
        self.send_queues = Default::default();
    }

    /// Returns the next message that `reader`, in a roster of `server_count`, has decrypted by
    /// `now`. A message over a rate or a budget holds up the whole connection.
    pub fn read_message(
        &mut self,
        reader: &Machine,
        server_count: usize,
        now: SystemTime,
    ) -> Option<Message> {
        self.transmit_messages(now);
        let (_, next) = self.in_flight.front().filter(|(arrival_time, _)| *arrival_time <= now)?;
        let (size, byte_rate) = (next.bytes.len(), get_peer_byte_rate(server_count));
        let to_duration = |size: usize| Duration::from_secs_f64(size as f64 / byte_rate as f64);
        let paid_time = self.paid_time.max(now) + to_duration(size.max(MIN_FRAME_COST_BYTES));
        let held_size = if size < MIN_HELD_SIZE { 0 } else { size as u32 };
        let permits = self.unheld_size.clone().try_acquire_many_owned(held_size).ok()?;
        let is_read = reader.is_running()
            && self.reader_idle_time <= now + STEP
            && paid_time <= now + to_duration(BURST_BYTES)
            && take_token(&mut self.read_limiter, next.channel, now);
        let (_, message) = self.in_flight.pop_front_if(|_| is_read)?;
        self.in_flight_size -= size;
        self.paid_time = paid_time;
        if message.channel.is_paced(size) {
            self.transfer_time = now;
        }
        self.reader_idle_time = reader.reserve_core(get_transport_cost(&message.bytes));
        let bytes = reader.heap.track(|| message.bytes.to_vec());
        Some(Message {
            bytes: Bytes::from_owner(HeldBytes { bytes, _permits: permits }),
            ..message
        })
    }

    /// See `PeerSender::is_transferring`.
    pub fn is_transferring(&self, now: SystemTime) -> bool {
        let is_slow = |(_, message): &(_, Message)| {
            self.byte_transmission_time * message.bytes.len() as u32 > SLOW_FRAME_DURATION
        };
        self.in_flight.front().is_some_and(is_slow)
            || now <= self.transfer_time + SLOW_FRAME_DURATION
    }

    pub fn refund_bytes(&mut self, size: usize, server_count: usize) {
        self.paid_time -=
            Duration::from_secs_f64(size as f64 / get_peer_byte_rate(server_count) as f64);
    }

    fn transmit_messages(&mut self, now: SystemTime) {
        while self.in_flight_size < WINDOW_SIZE
            && self.wire_idle_time <= now + STEP
            && let Some((delay, message)) =
                self.send_queues.iter_mut().find_map(|queue| queue.0.pop_front())
        {
            let size = message.bytes.len();
            self.wire_idle_time =
                self.wire_idle_time.max(now) + self.byte_transmission_time * size as u32;
            self.in_flight_size += size;
            // The sender's buffer is released here.
            let message = Message { bytes: Bytes::copy_from_slice(&message.bytes), ..message };
            self.in_flight.push_back((self.wire_idle_time + delay, message));
        }
    }
}

impl SendQueue {
    /// Drops `message` if the queue is full.
    pub(crate) fn push_message(&mut self, message: Message, delay: Duration) {
        let queued_size: usize = self.0.iter().map(|(_, message)| message.bytes.len()).sum();
        if self.0.len() < SEND_QUEUE_CAPACITY && queued_size + message.bytes.len() <= BUDGET_SIZE {
            self.0.push_back((delay, message));
        }
    }
}

impl AsRef<[u8]> for HeldBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn take_token(limiter: &mut MessageRateLimiter, channel: Channel, now: SystemTime) -> bool {
    limiter.take_token(channel, now.duration_since(SystemTime::UNIX_EPOCH).unwrap()).is_ok()
}

/// Returns the CPU time that sending or receiving `bytes` takes.
pub fn get_transport_cost(bytes: &[u8]) -> Duration {
    MESSAGE_COST + BYTE_COST * bytes.len() as u32
}
