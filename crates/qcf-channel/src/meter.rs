//! The measurement of a dialer's link, from which its timeouts derive.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The longest round trip that timeouts follow. It bounds what a peer gains by delaying a handshake
/// or a ping.
pub const MAX_ROUND_TRIP: Duration = Duration::from_secs(6);
/// The lowest bandwidth that timeouts follow: 32 kbit/s. It bounds what a peer gains by trickling.
const MIN_BYTES_PER_S: u32 = 4000;
/// Silence counts as transfer time for this long plus two round trips, unless bytes follow it.
const MAX_OPEN_GAP: Duration = Duration::from_secs(1);
/// A smaller read holds only control frames, such as a ping acknowledgement.
pub const MIN_DATA_READ_BYTES: usize = 128;

/// The round trip of a link, and the time that its bandwidth has cost. Several connections may
/// share one.
///
/// Both come from the bytes of the next hop alone. A party behind that hop can delay its response,
/// but neither a ping nor the parts of a response or of a segment.
#[derive(Debug, Default)]
pub struct LinkMeter(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    round_trip: Option<Duration>,
    transfer_time: Duration,
    wait_notice_count: usize,
    partial_response: Option<PartialResponse>,
    /// No time before this is transfer time.
    pause_end: Option<Instant>,
    upload_time: Duration,
    upload_round: Option<UploadRound>,
    /// The connections that await the acknowledgement of a round.
    uploader_count: u32,
}

/// Counts one connection as uploading, until it is dropped.
pub(crate) struct Uploader<'a>(&'a LinkMeter);

/// Bytes that have been sent, and that the next hop has not acknowledged.
#[derive(Debug)]
struct UploadRound {
    start: Instant,
    /// The time of responses at `start`. Time in which both directions are busy counts once.
    initial_transfer_time: Duration,
    max_time: Duration,
}

#[derive(Debug)]
struct PartialResponse {
    last_read_time: Instant,
    /// The time that its bytes take at [`MIN_BYTES_PER_S`], less the time already counted.
    allowance: Duration,
    /// The longest smoothed round trip since `last_read_time`, so that no counted time is taken back.
    max_round_trip: Duration,
}

impl LinkMeter {
    /// Returns the smoothed round trip: zero before the first sample, and [`MAX_ROUND_TRIP`] at
    /// most.
    pub fn get_round_trip(&self) -> Duration {
        self.0.lock().round_trip.unwrap_or_default()
    }

    /// Returns the total time during which a response had arrived in part, or a paced upload was under
    /// way. A timeout that excludes this time follows the link's bandwidth without an estimate of it. It
    /// never decreases.
    pub fn get_transfer_time(&self) -> Duration {
        let state = self.0.lock();
        state.get_transfer_time() + state.get_upload_time()
    }

    /// Counts the time until [`Self::finish_upload`] as transfer time, up to `max_time`.
    pub(crate) fn start_upload(&self, max_time: Duration) {
        let mut state = self.0.lock();
        state.upload_time = state.get_upload_time();
        let initial_transfer_time = state.get_transfer_time();
        state.upload_round =
            Some(UploadRound { start: Instant::now(), initial_transfer_time, max_time });
    }

    pub(crate) fn add_uploader(&self) -> Uploader<'_> {
        self.0.lock().uploader_count += 1;
        Uploader(self)
    }

    /// Returns the number of connections that await the acknowledgement of an upload's round.
    pub fn get_uploader_count(&self) -> u32 {
        self.0.lock().uploader_count
    }

    /// Raises the limit of [`Self::start_upload`] by `duration`.
    pub(crate) fn extend_upload(&self, duration: Duration) {
        if let Some(round) = &mut self.0.lock().upload_round {
            round.max_time += duration;
        }
    }

    pub(crate) fn finish_upload(&self) {
        let state = &mut *self.0.lock();
        (state.upload_time, state.upload_round) = (state.get_upload_time(), None);
    }

    /// Returns how many listeners have said, without authentication, that a handshake has to wait.
    pub fn get_wait_notice_count(&self) -> usize {
        self.0.lock().wait_notice_count
    }

    pub(crate) fn record_wait_notice(&self) {
        self.0.lock().wait_notice_count += 1;
    }

    pub fn record_round_trip(&self, sample: Duration) {
        let (sample, mut state) = (sample.min(MAX_ROUND_TRIP), self.0.lock());
        let round_trip = state.round_trip.map_or(sample, |last| (last + sample) / 2);
        state.round_trip = Some(round_trip);
        if let Some(partial) = &mut state.partial_response {
            partial.max_round_trip = partial.max_round_trip.max(round_trip);
        }
    }

    /// Records a ping that took `duration`, of which `transfer_time` was spent receiving responses. It may
    /// have waited behind them or crossed the link meanwhile, so it only bounds the round trip.
    pub(crate) fn record_ping(&self, duration: Duration, transfer_time: Duration) {
        let min_round_trip = duration.saturating_sub(transfer_time);
        self.record_round_trip(self.get_round_trip().clamp(min_round_trip, duration));
    }

    /// Records the arrival of `byte_count` bytes.
    pub fn record_read(&self, byte_count: usize) {
        if byte_count < MIN_DATA_READ_BYTES {
            return;
        }
        let (mut state, now) = (self.0.lock(), Instant::now());
        let mut allowance = get_max_transfer_time(byte_count);
        if let Some(partial) = state.partial_response.take() {
            allowance += partial.allowance;
            let gap = (now - partial.last_read_time).min(allowance);
            state.transfer_time += gap;
            allowance -= gap;
        }
        let last_read_time = state.pause_end.map_or(now, |time| time.max(now));
        let max_round_trip = state.round_trip.unwrap_or_default();
        state.partial_response =
            Some(PartialResponse { last_read_time, allowance, max_round_trip });
    }

    /// Counts no transfer time for the reads of the next `duration`, in which they delay no response.
    pub fn pause_transfer_time(&self, duration: Duration) {
        self.0.lock().pause_end = Some(Instant::now() + duration);
    }

    /// Records that a response is complete, so the time until the next read is not transfer time.
    pub fn record_response(&self) {
        let state = &mut *self.0.lock();
        (state.transfer_time, state.partial_response) = (state.get_transfer_time(), None);
    }
}

impl Drop for Uploader<'_> {
    fn drop(&mut self) {
        self.0.0.lock().uploader_count -= 1;
    }
}

/// Returns the time that `byte_count` bytes take at the lowest bandwidth.
pub fn get_max_transfer_time(byte_count: usize) -> Duration {
    Duration::from_secs(byte_count as u64) / MIN_BYTES_PER_S
}

impl State {
    fn get_upload_time(&self) -> Duration {
        let get_round_time = |round: &UploadRound| {
            let response_time =
                self.get_transfer_time().saturating_sub(round.initial_transfer_time);
            round.start.elapsed().saturating_sub(response_time).min(round.max_time)
        };
        self.upload_time + self.upload_round.as_ref().map_or(Duration::ZERO, get_round_time)
    }

    fn get_transfer_time(&self) -> Duration {
        let get_gap = |partial: &PartialResponse| {
            let max_gap = MAX_OPEN_GAP + 2 * partial.max_round_trip;
            partial.last_read_time.elapsed().min(partial.allowance).min(max_gap)
        };
        self.transfer_time + self.partial_response.as_ref().map_or(Duration::ZERO, get_gap)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    async fn read_response(meter: &LinkMeter, read_bytes: usize, gap_ms: u64) {
        for _ in 0..11 {
            advance(Duration::from_millis(gap_ms)).await;
            meter.record_read(read_bytes);
        }
        meter.record_response();
    }

    #[tokio::test(start_paused = true)]
    async fn transfer_time_excludes_a_pause() {
        let meter = LinkMeter::default();
        meter.pause_transfer_time(Duration::from_millis(350));
        read_response(&meter, 1400, 100).await;
        assert_eq!(meter.get_transfer_time().as_millis(), 1100 - 350);
    }

    #[tokio::test(start_paused = true)]
    async fn transfer_time_excludes_the_wait_for_a_response() {
        let meter = LinkMeter::default();
        for expected_ms in [1000, 2000] {
            advance(Duration::from_secs(5)).await;
            read_response(&meter, 1400, 100).await;
            assert_eq!(meter.get_transfer_time().as_millis(), expected_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn transfer_time_runs_during_a_partial_response_until_the_link_is_silent() {
        let meter = LinkMeter::default();
        meter.record_read(100_000);
        for expected_ms in [600, 1000, 1000] {
            advance(Duration::from_millis(600)).await;
            assert_eq!(meter.get_transfer_time().as_millis(), expected_ms);
        }
        meter.record_response();
        assert_eq!(meter.get_transfer_time().as_millis(), 1000);
    }

    #[tokio::test(start_paused = true)]
    async fn transfer_time_does_not_decrease_with_the_round_trip() {
        let meter = LinkMeter::default();
        meter.record_round_trip(Duration::from_secs(1));
        meter.record_read(100_000);
        advance(Duration::from_secs(4)).await;
        assert_eq!(meter.get_transfer_time(), Duration::from_secs(3));
        meter.record_round_trip(Duration::ZERO);
        assert_eq!(meter.get_transfer_time(), Duration::from_secs(3));
    }

    #[test]
    fn ping_during_a_download_moves_the_round_trip_only_into_its_bounds() {
        for (duration_ms, transfer_ms, expected_ms) in
            [(900, 900, 600), (5000, 4800, 600), (200, 200, 400), (200, 0, 400), (1500, 500, 800)]
        {
            let meter = LinkMeter::default();
            meter.record_round_trip(Duration::from_millis(600));
            let [duration, transfer_time] = [duration_ms, transfer_ms].map(Duration::from_millis);
            meter.record_ping(duration, transfer_time);
            assert_eq!(meter.get_round_trip().as_millis(), expected_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn peer_cannot_inflate_the_measurement_without_bound() {
        let meter = LinkMeter::default();
        meter.record_round_trip(Duration::from_secs(3600));
        assert_eq!(meter.get_round_trip(), MAX_ROUND_TRIP);
        read_response(&meter, 39, 10_000).await;
        assert_eq!(meter.get_transfer_time(), Duration::ZERO);
        read_response(&meter, 400, 10_000).await;
        assert_eq!(meter.get_transfer_time().as_millis(), 1100);
    }
}
