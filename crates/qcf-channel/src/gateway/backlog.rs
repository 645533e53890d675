//! How long sends wait for their blocks at this server. Relays ask for it, and shed new sends: a
//! refusal here would cost as much as an answer, since the request must first be opened.

use std::time::Duration;

use parking_lot::Mutex;
use qcf_protocol::oblivious::SendBacklog;
use tokio::time::Instant;

/// The target of the waiting requests' mean age, in round trips. That age is half of the wait for a
/// block, which is usually 3.3. Unlike the wait of finished requests, it also rises during a stall.
const TARGET_AGE_ROUND_TRIPS: u32 = 3;
/// With fewer waiting requests, load is not why blocks are slow, and the age would date single
/// requests.
const MIN_REQUEST_COUNT: u32 = 128;

/// The requests of sends that are in progress.
pub struct WaitingSends {
    target_age: Duration,
    origin: Instant,
    /// Their count, and the sum of their start times from `origin`.
    totals: Mutex<(u32, Duration)>,
}

/// One such request, until it is dropped.
pub struct WaitingSend<'a> {
    sends: &'a WaitingSends,
    start: Duration,
}

impl WaitingSends {
    pub fn new(round_trip: Duration) -> Self {
        let target_age = TARGET_AGE_ROUND_TRIPS * round_trip;
        Self { target_age, origin: Instant::now(), totals: Mutex::default() }
    }

    pub fn track_request(&self) -> WaitingSend<'_> {
        let start = self.origin.elapsed();
        let (count, total_start) = &mut *self.totals.lock();
        *count += 1;
        *total_start += start;
        WaitingSend { sends: self, start }
    }

    pub fn get_backlog(&self) -> SendBacklog {
        let (count, total_start) = *self.totals.lock();
        if count < MIN_REQUEST_COUNT {
            return SendBacklog::default();
        }
        let mean_age = self.origin.elapsed().saturating_sub(total_start / count);
        SendBacklog::from_ratio(mean_age.div_duration_f64(self.target_age))
    }
}

impl Drop for WaitingSend<'_> {
    fn drop(&mut self) {
        let (count, total_start) = &mut *self.sends.totals.lock();
        *count -= 1;
        *total_start -= self.start;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn backlog_is_the_mean_age_of_many_requests_and_hides_that_of_few() {
        let sends = WaitingSends::new(Duration::from_millis(100));
        let track_requests = || Vec::from_iter((0..100).map(|_| sends.track_request()));
        let old_requests = track_requests();
        advance(Duration::from_millis(1200)).await;
        assert_eq!(sends.get_backlog().get_ratio(), 0.0);

        let _new_requests = track_requests();
        assert_eq!(sends.get_backlog().get_ratio(), 2.0);
        drop(old_requests);
        let _newest_requests = track_requests();
        assert_eq!(sends.get_backlog().get_ratio(), 0.0);
    }
}
