//! Whether the listener of a connection is responsive.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use h2::{Ping, PingPong};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep},
};

use crate::{
    LinkMeter,
    meter::MIN_DATA_READ_BYTES,
    tls_records::{RecordTracker, WAIT_NOTICE},
    upload::UploadPacer,
};

const MONITOR_INTERVAL: Duration = Duration::from_millis(200);
/// While a listener answers only pings, their interval doubles this often, to 6.4 s. Otherwise the
/// clients in a relay's queue would use up its CPU time.
const MAX_PING_BACKOFF_EXPONENT: u32 = 5;
/// TCP delivers nothing behind a lost packet, whose retransmission can be lost too. So silence within a
/// TLS record may last this many further round trips, and [`MAX_RECOVERY_TIME`] at most.
const RECOVERY_ROUND_TRIP_COUNT: u32 = 4;
const MAX_RECOVERY_TIME: Duration = Duration::from_millis(2400);
/// An unresponsive connection is closed after this further silence.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);
/// Shorter than the listener's idle timeout, so that a new request never races with its close.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Activity {
    /// The requests and pings that await an answer.
    pending_count: AtomicUsize,
    /// Whether a byte has arrived in this monitor interval.
    has_read: AtomicBool,
    /// The pings since the last request or data.
    ping_count: AtomicU32,
    /// Whether more than control frames has arrived in this monitor interval.
    has_read_data: AtomicBool,
    is_inside_record: AtomicBool,
    /// When the ping that awaits its acknowledgement is late.
    ping_deadline: Mutex<Option<Instant>>,
    lag_interval_count: AtomicU32,
    lag_byte_count: AtomicU64,
    pub meter: Arc<LinkMeter>,
    pub pacer: UploadPacer,
}

/// What a connection has done since its dialer last had a whole message from it. A response that a
/// party behind the listener withholds causes none.
#[derive(Clone, Copy, Debug)]
pub struct Lag {
    /// The time during which bytes were arriving, or a ping took longer than the handshake.
    pub duration: Duration,
    pub byte_count: u64,
}

impl Activity {
    pub fn new(meter: Arc<LinkMeter>) -> Arc<Self> {
        Arc::new(Self { meter, ..Self::default() })
    }

    pub fn reset_ping_backoff(&self) {
        self.ping_count.store(0, Relaxed);
    }

    pub fn get_lag(&self) -> Lag {
        let duration = MONITOR_INTERVAL * self.lag_interval_count.load(Relaxed);
        Lag { duration, byte_count: self.lag_byte_count.load(Relaxed) }
    }

    pub fn reset_lag(&self) {
        self.lag_interval_count.store(0, Relaxed);
        self.lag_byte_count.store(0, Relaxed);
    }

    /// Ends one monitor interval.
    fn update_lag(&self) {
        let is_lagging = self.has_read_data.swap(false, Relaxed)
            || self.is_inside_record.load(Relaxed)
            || self.ping_deadline.lock().is_some_and(|time| time < Instant::now());
        self.lag_interval_count.fetch_add(is_lagging.into(), Relaxed);
    }

    /// Returns the function to call with the bytes of each read from the socket.
    pub fn create_read_observer(self: Arc<Self>) -> impl FnMut(&[u8]) {
        let start = Instant::now();
        let (mut records, mut is_first_read) = (RecordTracker::default(), true);
        move |bytes| {
            if std::mem::take(&mut is_first_read) && bytes == WAIT_NOTICE {
                self.meter.record_wait_notice();
                self.meter.record_round_trip(start.elapsed());
            }
            self.has_read.fetch_or(!bytes.is_empty(), Relaxed);
            if bytes.len() >= MIN_DATA_READ_BYTES {
                self.reset_ping_backoff();
                self.has_read_data.store(true, Relaxed);
            }
            self.lag_byte_count.fetch_add(bytes.len() as u64, Relaxed);
            self.meter.record_read(bytes.len());
            records.add_bytes(bytes);
            self.is_inside_record.store(records.is_inside_record(), Relaxed);
            if !records.is_inside_record() {
                self.meter.record_response();
            }
        }
    }
}

pub struct PendingRequest(Arc<Activity>);

impl PendingRequest {
    pub fn new(activity: &Arc<Activity>) -> Self {
        activity.pending_count.fetch_add(1, Relaxed);
        Self(activity.clone())
    }
}

impl Drop for PendingRequest {
    fn drop(&mut self) {
        self.0.pending_count.fetch_sub(1, Relaxed);
    }
}

/// Distinguishes a slow request from a silent listener, by pinging while a request waits.
pub struct Monitor {
    activity: Arc<Activity>,
    is_responsive: watch::Sender<bool>,
    silence_timeout: Duration,
    ping_request: Notify,
}

impl Monitor {
    /// The receiver shows whether the listener is responsive, and closes when the monitor is dropped.
    pub fn new(
        activity: Arc<Activity>,
        silence_timeout: Duration,
    ) -> (Self, watch::Receiver<bool>) {
        let (is_responsive, receiver) = watch::channel(true);
        (Self { activity, is_responsive, silence_timeout, ping_request: Notify::new() }, receiver)
    }

    /// Returns when the connection has been idle or silent for too long. Durations are counted in
    /// intervals, so that time during which this process did not run is excluded.
    pub async fn wait_until_expired(&self) {
        let [mut backoff, mut silence, mut idleness] = [Duration::ZERO; 3];
        while silence < self.get_silence_limit() + CLOSE_TIMEOUT && idleness < IDLE_TIMEOUT {
            sleep(MONITOR_INTERVAL).await;
            self.activity.update_lag();
            if self.activity.has_read.swap(false, Relaxed) {
                [backoff, silence, idleness] = [Duration::ZERO; 3];
            } else if self.activity.pending_count.load(Relaxed) == 0 {
                idleness += MONITOR_INTERVAL;
            } else if backoff < self.get_ping_backoff() {
                backoff += MONITOR_INTERVAL;
            } else {
                silence += MONITOR_INTERVAL;
                self.ping_request.notify_waiters();
            }
            let is_responsive = silence < self.get_silence_limit();
            self.is_responsive
                .send_if_modified(|value| std::mem::replace(value, is_responsive) != is_responsive);
        }
    }

    fn get_ping_backoff(&self) -> Duration {
        let exponent = self.activity.ping_count.load(Relaxed).min(MAX_PING_BACKOFF_EXPONENT);
        MONITOR_INTERVAL * ((1 << exponent) - 1)
    }

    fn get_silence_limit(&self) -> Duration {
        let Activity { meter, pacer, is_inside_record, .. } = &*self.activity;
        let (round_trip, is_inside_record) =
            (meter.get_round_trip(), is_inside_record.load(Relaxed));
        let recovery_time = (RECOVERY_ROUND_TRIP_COUNT * round_trip).min(MAX_RECOVERY_TIME);
        self.silence_timeout
            + 2 * round_trip
            + pacer.get_silence_allowance()
            + if is_inside_record { recovery_time } else { Duration::ZERO }
    }

    pub async fn send_pings(
        &self,
        mut ping_pong: PingPong,
        handshake_time: Duration,
    ) -> Result<(), h2::Error> {
        loop {
            let Activity { meter, pacer, .. } = &*self.activity;
            let has_slices = tokio::select! {
                biased;
                () = pacer.wait_for_slices() => true,
                () = self.ping_request.notified() => false,
            };
            let _pending = PendingRequest::new(&self.activity);
            if has_slices {
                pacer.run_round(meter, ping_pong.ping(Ping::opaque())).await?;
                continue;
            }
            let (start, transfer_time_before) = (Instant::now(), meter.get_transfer_time());
            *self.activity.ping_deadline.lock() = Some(start + handshake_time + MONITOR_INTERVAL);
            ping_pong.ping(Ping::opaque()).await?;
            *self.activity.ping_deadline.lock() = None;
            self.activity.ping_count.fetch_add(1, Relaxed);
            let transfer_time = meter.get_transfer_time().saturating_sub(transfer_time_before);
            meter.record_ping(start.elapsed(), transfer_time);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn silence_within_a_record_allows_for_lost_retransmissions() {
        for (bytes, expected_ms) in [(&[23, 3, 3, 0, 1, 9], 2000), (&[23, 3, 3, 0, 2, 9], 4400)] {
            let (start, activity) = (Instant::now(), Activity::new(Arc::default()));
            activity.meter.record_round_trip(Duration::from_millis(600));
            activity.clone().create_read_observer()(bytes);
            let _pending = PendingRequest::new(&activity);
            let (monitor, mut is_responsive) = Monitor::new(activity, Duration::from_millis(600));
            tokio::select! {
                () = monitor.wait_until_expired() => {}
                _ = is_responsive.wait_for(|is_responsive| !is_responsive) => {}
            }
            assert_eq!(start.elapsed().as_millis(), expected_ms);
        }
    }
}
