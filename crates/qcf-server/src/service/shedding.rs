//! Passes the requests that any server can answer on to the others while this one is short of CPU time.
//!
//! With f servers down, every block waits for this server's vote, and reads are most of what it can give up.

use std::time::Duration;

use parking_lot::Mutex;
use qcf_protocol::Rejection;
use tokio::time::Instant;

/// Shedding starts at the first lag of the event loop, and is complete at the second.
const LAG_RANGE_MS: [f64; 2] = [5.0, 15.0];
/// One request of each class in this interval is served at any lag, since the other servers may lag as well.
const RESERVED_INTERVAL: Duration = Duration::from_millis(20);
const RESERVED_BURST_COUNT: u32 = 200;

/// Each has its own reserve, so that a storm of reads and syncs leaves that of the sends.
#[derive(Clone, Copy)]
pub enum LoadClass {
    Read,
    /// The terms of a sync, with a note or without.
    Sync,
    /// The terms or the envelopes of a direct send.
    Send,
}

#[derive(Default)]
pub struct LoadShedder {
    /// For each class, when the requests that were served from its reserve will have been paid for.
    reserve_times: [Mutex<Option<Instant>>; 3],
}

impl LoadShedder {
    /// The decision depends on nothing of a request but its class.
    pub fn admit_request(&self, class: LoadClass, loop_lag_ms: f64) -> Result<(), Rejection> {
        let [start_ms, end_ms] = LAG_RANGE_MS;
        if loop_lag_ms <= rand::random_range(start_ms..end_ms) {
            return Ok(());
        }
        let (now, mut reserve_time) = (Instant::now(), self.reserve_times[class as usize].lock());
        let next_time = reserve_time.unwrap_or(now).max(now) + RESERVED_INTERVAL;
        if next_time > now + RESERVED_INTERVAL * RESERVED_BURST_COUNT {
            return Err(Rejection::Overloaded);
        }
        *reserve_time = Some(next_time);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_admitted(shedder: &LoadShedder, loop_lag_ms: f64) -> usize {
        (0..10_000).filter(|_| shedder.admit_request(LoadClass::Read, loop_lag_ms).is_ok()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_lagging_server_serves_only_its_reserve() {
        let shedder = LoadShedder::default();
        assert_eq!(count_admitted(&shedder, 5.0), 10_000);
        assert_eq!(count_admitted(&shedder, 15.0), 200);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!(count_admitted(&shedder, 100.0), 50);
        assert!((4000..6000).contains(&count_admitted(&shedder, 10.0)));
    }

    /// journal/bugs/fixed/server/shed-1.md
    #[tokio::test(start_paused = true)]
    async fn reads_and_syncs_leave_the_reserve_of_the_sends() {
        let shedder = LoadShedder::default();
        let count_admitted =
            |class| (0..1000).filter(|_| shedder.admit_request(class, 15.0).is_ok()).count();
        assert_eq!(
            [LoadClass::Sync, LoadClass::Read, LoadClass::Send].map(count_admitted),
            [200; 3]
        );
    }
}
