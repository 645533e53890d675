//! A link that delays, limits and drops IP packets.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
    os::fd::{AsFd, BorrowedFd},
    sync::mpsc::{self, TryRecvError},
    time::{Duration, Instant},
};

use nix::{
    errno::Errno,
    poll::{PollFd, PollFlags, ppoll},
};
use tun_rs::SyncDevice;

use crate::phone::PhoneLink;

pub const MTU: usize = 1500;
/// A packet that would wait longer for its transmission is dropped.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The properties of each direction.
#[derive(Clone, Copy)]
pub struct LinkSettings {
    pub one_way_delay: Duration,
    /// Counts the IP and TCP headers.
    pub bits_per_s: f64,
    pub loss_probability: f64,
}

/// What a link has carried in all directions.
#[derive(Default)]
pub struct Traffic {
    /// Includes the packets that the link dropped.
    pub sent_bytes: u64,
    delivered_count: u64,
    /// The sum of the times from when a packet was due until it was delivered.
    total_delay: Duration,
}

/// One end of a link. No method blocks.
pub trait Endpoint {
    /// Returns the descriptors that become readable when a packet waits.
    fn list_descriptors(&self) -> Vec<BorrowedFd<'_>>;
    /// Returns the waiting IPv4 packets, none of which exceeds the link's MTU.
    fn read_packets(&mut self) -> io::Result<Vec<Vec<u8>>>;
    fn write_packet(&mut self, packet: &[u8]) -> io::Result<()>;
}

/// The packets in transit in one direction.
struct Shaper {
    settings: LinkSettings,
    transmission_end: Instant,
    /// Each with its time of arrival, in that order.
    packets: VecDeque<(Instant, Vec<u8>)>,
}

/// Passes the packets of each of `endpoints` to the next, and those of the last to the first, until
/// the sender of `stop` is dropped.
pub fn forward_packets(
    endpoints: &mut [&mut dyn Endpoint],
    settings: LinkSettings,
    stop: mpsc::Receiver<()>,
) -> io::Result<Traffic> {
    let mut traffic = Traffic::default();
    super::cpu::raise_priority();
    let mut shapers =
        Vec::from_iter(endpoints.iter().map(|_| Shaper::new(settings, Instant::now())));
    while stop.try_recv() == Err(TryRecvError::Empty) {
        for (index, shaper) in shapers.iter_mut().enumerate() {
            for packet in endpoints[index].read_packets()? {
                traffic.sent_bytes += packet.len() as u64;
                shaper.push_packet(packet, Instant::now());
            }
            while let Some((arrival, packet)) = shaper.pop_packet(Instant::now()) {
                traffic.delivered_count += 1;
                traffic.total_delay += arrival.elapsed();
                endpoints[(index + 1) % endpoints.len()].write_packet(&packet)?;
            }
        }
        let arrivals = shapers.iter().filter_map(|shaper| Some(shaper.packets.front()?.0));
        let timeout = (arrivals.map(|arrival| arrival - Instant::now()))
            .fold(STOP_POLL_INTERVAL, Duration::min);
        let descriptors = endpoints.iter().flat_map(|endpoint| endpoint.list_descriptors());
        let mut descriptors = Vec::from_iter(
            descriptors.map(|descriptor| PollFd::new(descriptor, PollFlags::POLLIN)),
        );
        match ppoll(&mut descriptors, Some(timeout.into()), None) {
            Ok(_) | Err(Errno::EINTR) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(traffic)
}

/// Returns `None` if the read would block.
pub fn convert_would_block(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

impl Endpoint for &SyncDevice {
    fn list_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        vec![self.as_fd()]
    }

    fn read_packets(&mut self) -> io::Result<Vec<Vec<u8>>> {
        let (mut packets, mut buffer) = (Vec::new(), [0; u16::MAX as usize]);
        while let Some(size) = convert_would_block(self.recv(&mut buffer))? {
            let ip_version = buffer[0] >> 4;
            packets.extend((ip_version == 4).then(|| buffer[..size].to_vec()));
        }
        Ok(packets)
    }

    fn write_packet(&mut self, packet: &[u8]) -> io::Result<()> {
        self.send(packet).map(drop)
    }
}

impl From<PhoneLink> for LinkSettings {
    fn from(link: PhoneLink) -> Self {
        Self {
            one_way_delay: Duration::from_millis(link.rtt_ms) / 2,
            bits_per_s: link.mbit_s * 1e6,
            loss_probability: link.loss_percent / 100.0,
        }
    }
}

impl Traffic {
    pub fn get_mean_delay_us(&self) -> u64 {
        self.total_delay.as_micros() as u64 / self.delivered_count.max(1)
    }
}

impl Shaper {
    fn new(settings: LinkSettings, now: Instant) -> Self {
        Self { settings, transmission_end: now, packets: VecDeque::new() }
    }

    fn push_packet(&mut self, packet: Vec<u8>, now: Instant) {
        let LinkSettings { one_way_delay, bits_per_s, loss_probability } = self.settings;
        let start = self.transmission_end.max(now);
        if start - now > MAX_QUEUE_DELAY {
            return;
        }
        self.transmission_end =
            start + Duration::from_secs_f64(packet.len() as f64 * 8.0 / bits_per_s);
        if !rand::random_bool(loss_probability) {
            self.packets.push_back((self.transmission_end + one_way_delay, packet));
        }
    }

    fn pop_packet(&mut self, now: Instant) -> Option<(Instant, Vec<u8>)> {
        self.packets.pop_front_if(|(arrival, _)| *arrival <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of a burst of 200 packets, of 2.4 ms each, have arrived at each time.
    fn count_arrivals<const N: usize>(loss_probability: f64, times_ms: [u64; N]) -> [usize; N] {
        let (start, one_way_delay) = (Instant::now(), Duration::from_millis(50));
        let settings = LinkSettings { one_way_delay, bits_per_s: 5e6, loss_probability };
        let (mut shaper, mut count) = (Shaper::new(settings, start), 0);
        (0..200).for_each(|_| shaper.push_packet(vec![0; MTU], start));
        times_ms.map(|time_ms| {
            let now = start + Duration::from_millis(time_ms);
            count += std::iter::from_fn(|| shaper.pop_packet(now)).count();
            count
        })
    }

    #[test]
    fn a_burst_arrives_after_the_delay_at_the_rate_up_to_the_queue_limit() {
        assert_eq!(count_arrivals(0.0, [52, 53, 171, 9999]), [0, 1, 50, 105]);
        assert_eq!(count_arrivals(1.0, [9999]), [0]);
    }
}
