//! Keeps BBR from pausing a download on a link with a long round trip.
//!
//! After 10 s without a lower round trip, Linux's BBR drains its window to measure that again, which
//! idles the link for two round trips. A new instance starts from the socket's window and lowest round
//! trip, and has another 10 s (`journal/decisions/slow-phone.md`). Longer downloads get the usual pauses.

use std::{io, os::fd::AsFd, time::Duration};

use tokio::time::Instant;

/// A busy connection writes at least once within the rest of BBR's 10 s.
const RESTART_INTERVAL: Duration = Duration::from_secs(8);
/// These cover the 30 s that a phone gives a background task.
const MAX_RESTART_COUNT: u32 = 3;
/// A new instance would probe at three times the rate and overflow the link's queue, so the rate is
/// limited for this many round trips.
const STARTUP_ROUND_TRIP_COUNT: u32 = 5;
const STARTUP_RATE_PERCENT: u64 = 110;
/// With a shorter round trip or fewer bytes in flight, the pause costs under 5% of the rate.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(200);
const MIN_WINDOW_BYTES: f64 = 16_000.0;

/// What BBR has measured of a link.
#[derive(Clone, Copy)]
pub struct Estimate {
    bytes_per_s: u32,
    min_round_trip: Duration,
}

/// The sending side of a TCP socket.
pub trait Sender {
    /// Returns `None` unless the socket uses BBR.
    fn get_estimate(&self) -> Option<Estimate>;
    fn set_rate_limit(&self, bytes_per_s: Option<u32>) -> io::Result<()>;
    fn restart_bbr(&self) -> io::Result<()>;
}

pub struct BbrRestarts {
    next_time: Instant,
    remaining_count: u32,
    rate_limit_end: Option<Instant>,
}

impl BbrRestarts {
    /// BBR's 10 s run from `start`.
    pub fn new(start: Instant) -> Self {
        let next_time = start + RESTART_INTERVAL;
        Self { next_time, remaining_count: MAX_RESTART_COUNT, rate_limit_end: None }
    }

    /// Call it before each write.
    pub fn update_sender(&mut self, sender: &impl Sender, now: Instant) -> io::Result<()> {
        if self.rate_limit_end.take_if(|end| *end <= now).is_some() {
            sender.set_rate_limit(None)?;
        }
        if now < self.next_time || self.remaining_count == 0 {
            return Ok(());
        }
        (self.next_time, self.remaining_count) = (now + RESTART_INTERVAL, self.remaining_count - 1);
        let is_pause_long = |Estimate { bytes_per_s, min_round_trip }: &Estimate| {
            *min_round_trip >= MIN_ROUND_TRIP
                && f64::from(*bytes_per_s) * min_round_trip.as_secs_f64() >= MIN_WINDOW_BYTES
        };
        let Some(estimate) = sender.get_estimate().filter(is_pause_long) else { return Ok(()) };
        let rate_limit = u64::from(estimate.bytes_per_s) * STARTUP_RATE_PERCENT / 100;
        self.rate_limit_end = Some(now + STARTUP_ROUND_TRIP_COUNT * estimate.min_round_trip);
        sender.set_rate_limit(rate_limit.try_into().ok())?;
        sender.restart_bbr()
    }
}

#[cfg(target_os = "linux")]
impl<S: AsFd> Sender for S {
    fn get_estimate(&self) -> Option<Estimate> {
        // `struct tcp_bbr_info`. No other algorithm has one of this size.
        let [bytes_per_s, high_bits, min_round_trip_us, _, _] =
            crate::socket_options::get_option(self, libc::IPPROTO_TCP, libc::TCP_CC_INFO)?;
        let min_round_trip = Duration::from_micros(min_round_trip_us.into());
        let bytes_per_s = if high_bits == 0 { bytes_per_s } else { u32::MAX };
        Some(Estimate { bytes_per_s, min_round_trip })
    }

    fn set_rate_limit(&self, bytes_per_s: Option<u32>) -> io::Result<()> {
        let value = bytes_per_s.unwrap_or(u32::MAX);
        crate::socket_options::set_option(self, libc::SO_MAX_PACING_RATE, value)
    }

    fn restart_bbr(&self) -> io::Result<()> {
        // Selecting the current algorithm has no effect, and every process may select Reno.
        socket2::SockRef::from(self).set_tcp_congestion(b"reno")?;
        crate::socket::select_bbr(self)
    }
}

#[cfg(not(target_os = "linux"))]
impl<S: AsFd> Sender for S {
    fn get_estimate(&self) -> Option<Estimate> {
        None
    }

    fn set_rate_limit(&self, _bytes_per_s: Option<u32>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn restart_bbr(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    struct MockSender(Estimate, RefCell<Vec<String>>);

    impl Sender for MockSender {
        fn get_estimate(&self) -> Option<Estimate> {
            Some(self.0)
        }

        fn set_rate_limit(&self, bytes_per_s: Option<u32>) -> io::Result<()> {
            self.1.borrow_mut().push(format!("limit {bytes_per_s:?}"));
            Ok(())
        }

        fn restart_bbr(&self) -> io::Result<()> {
            self.1.borrow_mut().push("restart".into());
            Ok(())
        }
    }

    /// Writes every second for a minute, and returns each call with its time.
    fn list_calls(bytes_per_s: u32, round_trip_ms: u64) -> Vec<String> {
        let min_round_trip = Duration::from_millis(round_trip_ms);
        let sender = MockSender(Estimate { bytes_per_s, min_round_trip }, RefCell::default());
        let start = Instant::now();
        let mut restarts = BbrRestarts::new(start);
        Vec::from_iter((0..60).flat_map(|time_s| {
            restarts.update_sender(&sender, start + Duration::from_secs(time_s)).unwrap();
            sender.1.take().into_iter().map(move |call| format!("{time_s} s: {call}"))
        }))
    }

    #[test]
    fn only_a_long_round_trip_with_many_bytes_in_flight_gets_three_limited_restarts() {
        let expected = [8, 16, 24].map(|time_s| {
            [(time_s, "limit Some(132000)"), (time_s, "restart"), (time_s + 3, "limit None")]
                .map(|(time_s, call)| format!("{time_s} s: {call}"))
        });
        assert_eq!(list_calls(120_000, 600), expected.concat());
        assert!(list_calls(600_000, 100).is_empty() && list_calls(4000, 600).is_empty());
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn restart_discards_the_bandwidth_estimate_of_a_socket() {
        use std::{
            io::{Read, Write},
            net::{TcpListener, TcpStream},
        };

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut receiver, _) = listener.accept().unwrap();
        if crate::socket::select_bbr(&sender).is_err() {
            return assert!(sender.get_estimate().is_none());
        }
        // The answer acknowledges the request.
        sender.write_all(b"request").unwrap();
        receiver.read_exact(&mut [0; 7]).unwrap();
        receiver.write_all(b"answer").unwrap();
        sender.read_exact(&mut [0; 6]).unwrap();
        assert!(sender.get_estimate().unwrap().bytes_per_s > 0);
        sender.restart_bbr().unwrap();
        assert_eq!(sender.get_estimate().unwrap().bytes_per_s, 0);
    }
}
