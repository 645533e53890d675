//! Paced uploads of large request bodies on a measured link.
//!
//! A body that is written at once waits in the buffers of the kernel, a proxy or a modem, where the
//! dialer cannot tell progress from silence. So it is sent in slices, and a ping after each round of
//! slices acknowledges them and sizes the next round.

use std::{future::Future, time::Duration};

use bytes::Bytes;
use h2::SendStream;
use parking_lot::Mutex;
use tokio::{
    sync::{Mutex as AsyncMutex, MutexGuard, Notify, Semaphore},
    task::yield_now,
    time::{Instant, timeout},
};

use crate::{LinkMeter, meter::get_max_transfer_time};

/// A smaller body is not paced. Only registrations and changes are larger.
pub const SLICE_BYTES: usize = 2560;
/// 2.6 s at the lowest bandwidth.
const INITIAL_SLICE_COUNT: usize = 4;
/// The listener's receive window.
const MAX_SLICE_COUNT: usize = 400;
const MAX_GROWTH_FACTOR: f64 = 4.0;
/// The window is sized for a round of this long, plus two round trips.
const TARGET_ROUND_TIME: Duration = Duration::from_secs(1);
/// An acknowledgement may wait behind a long response. Meanwhile one slice leaves in this time, which
/// the slowest link carries, so that the listener sees progress.
const MAX_SLICE_INTERVAL: Duration = Duration::from_secs(1);
/// Connections that share a link share that rate too, but only this many: a listener needs 8 KiB in 10 s.
const MAX_SLICE_INTERVAL_FACTOR: u32 = 2;
/// A round is link time for this many times as long as its bytes take at the lowest bandwidth, which
/// allows for framing and for other traffic.
const LINK_TIME_FACTOR: u32 = 2;
/// A round excuses this much silence at most.
const MAX_SILENCE_ALLOWANCE: Duration = Duration::from_secs(4);
/// Larger bodies have their own queue, so that they hold up no smaller one.
const MAX_SMALL_BODY_BYTES: usize = 8 << 10;

pub struct UploadPacer {
    /// For small and for large bodies. Each sends one at a time, so an interruption loses only that.
    queues: [AsyncMutex<()>; 2],
    free_slices: Semaphore,
    window: Mutex<Window>,
    slice_sent: Notify,
}

struct Window {
    /// The free slices, and those that no ping has acknowledged.
    slice_count: usize,
    /// The slices that have been sent since the last ping.
    sent_count: usize,
    /// When the first of those was sent.
    first_send_time: Option<Instant>,
    silence_allowance: Duration,
}

impl Window {
    fn record_slice(&mut self) {
        self.sent_count += 1;
        self.first_send_time.get_or_insert_with(Instant::now);
    }
}

impl Default for UploadPacer {
    fn default() -> Self {
        Self {
            queues: Default::default(),
            free_slices: Semaphore::new(INITIAL_SLICE_COUNT),
            window: Mutex::new(Window {
                slice_count: INITIAL_SLICE_COUNT,
                sent_count: 0,
                first_send_time: None,
                silence_allowance: Duration::ZERO,
            }),
            slice_sent: Notify::new(),
        }
    }
}

impl UploadPacer {
    /// Waits for the earlier bodies of the same queue. Hold the result during [`Self::send_body`].
    pub async fn join_queue(&self, body: &Bytes) -> MutexGuard<'_, ()> {
        self.queues[usize::from(body.len() > MAX_SMALL_BODY_BYTES)].lock().await
    }

    /// Returns early if the stream or the connection has failed.
    pub async fn send_body(&self, stream: &mut SendStream<Bytes>, mut body: Bytes) {
        for remaining_count in (1..=body.len().div_ceil(SLICE_BYTES)).rev() {
            self.free_slices.acquire().await.expect("the semaphore is never closed").forget();
            let slice = body.split_to(body.len() / remaining_count);
            let result = stream.send_data(slice, body.is_empty());
            self.window.lock().record_slice();
            self.slice_sent.notify_one();
            if result.is_err() {
                return;
            }
        }
    }

    /// Returns how long the listener may be silent because of the round in progress.
    pub fn get_silence_allowance(&self) -> Duration {
        self.window.lock().silence_allowance
    }

    /// Returns once there are slices for [`Self::run_round`].
    pub async fn wait_for_slices(&self) {
        while self.get_sent_count() == 0 {
            self.slice_sent.notified().await;
        }
    }

    /// Acknowledges the slices so far by awaiting `ping`. It must run in the task that drives the
    /// connection.
    pub async fn run_round<T>(&self, meter: &LinkMeter, ping: impl Future<Output = T>) -> T {
        // h2 would put the ping before slices that it has not written. Each yield has them written, and
        // the window limits how often further ones follow.
        let mut sent_count = 0;
        while std::mem::replace(&mut sent_count, self.get_sent_count()) != sent_count {
            yield_now().await;
        }
        self.window.lock().sent_count -= sent_count;
        let (start, max_time) = (Instant::now(), get_max_transfer_time(sent_count * SLICE_BYTES));
        let first_send_time = self.window.lock().first_send_time.take().unwrap_or(start);
        self.window.lock().silence_allowance = max_time.min(MAX_SILENCE_ALLOWANCE);
        meter.start_upload(LINK_TIME_FACTOR * max_time);
        let (mut ping, _uploader) = (std::pin::pin!(ping), meter.add_uploader());
        let output = loop {
            let interval =
                MAX_SLICE_INTERVAL * meter.get_uploader_count().min(MAX_SLICE_INTERVAL_FACTOR);
            match timeout(interval, &mut ping).await {
                Ok(output) => break output,
                Err(_) if self.free_slices.available_permits() > 0 => {}
                Err(_) => {
                    self.window.lock().slice_count += 1;
                    self.free_slices.add_permits(1);
                    meter.extend_upload(interval);
                }
            }
        };
        meter.finish_upload();
        let target_time = TARGET_ROUND_TIME + 2 * meter.get_round_trip();
        // Slices that left during the previous round may have arrived before `start`, so the ping alone
        // would overstate the bandwidth. Their transfer took no longer than `max_time`.
        let round_time = first_send_time.elapsed().min(max_time).max(start.elapsed());
        self.resize_window(sent_count, target_time.div_duration_f64(round_time));
        output
    }

    fn get_sent_count(&self) -> usize {
        self.window.lock().sent_count
    }

    /// `speed_ratio` is how many times faster than its target a round of `acknowledged_count` slices was.
    fn resize_window(&self, acknowledged_count: usize, speed_ratio: f64) {
        let mut window = self.window.lock();
        let fitting_count =
            (acknowledged_count as f64 * speed_ratio.min(MAX_GROWTH_FACTOR)) as usize;
        // A fast round that did not fill the window is no reason to shrink it.
        let min_count = if speed_ratio >= 1.0 { window.slice_count } else { 0 };
        let remaining_count = window.slice_count - acknowledged_count;
        window.slice_count =
            fitting_count.max(min_count).min(MAX_SLICE_COUNT).max(remaining_count).max(1);
        window.silence_allowance = Duration::ZERO;
        self.free_slices.add_permits(window.slice_count - remaining_count);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::{io::duplex, time::sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn acknowledgement_behind_a_download_causes_no_burst_of_slices() {
        let (near_end, _far_end) = duplex(1 << 10);
        let (mut sender, _connection) = h2::client::handshake(near_end).await.unwrap();
        let request = http::Request::post("https://qcf/").body(()).unwrap();
        let (_response, mut stream) = sender.send_request(request, false).unwrap();
        let (pacer, meter) = (UploadPacer::default(), LinkMeter::default());
        let run_rounds = async {
            // The slices of the second round leave during the first, so only the last is still in transit.
            for ping_time in [Duration::from_millis(10_100), get_max_transfer_time(SLICE_BYTES)] {
                pacer.wait_for_slices().await;
                pacer.run_round(&meter, sleep(ping_time)).await;
            }
            sleep(Duration::from_millis(1)).await;
        };
        tokio::select! {
            () = pacer.send_body(&mut stream, vec![0; 1 << 20].into()) => panic!("the body has ended"),
            () = run_rounds => {}
        }
        let burst_time = get_max_transfer_time(pacer.get_sent_count() * SLICE_BYTES);
        assert!(!burst_time.is_zero() && burst_time <= MAX_SILENCE_ALLOWANCE, "{burst_time:?}");
    }

    /// An operation uploads on two connections once a stalled one moves again.
    #[tokio::test(start_paused = true)]
    async fn two_connections_build_no_growing_queue_on_the_slowest_link() {
        // The time at which the link will have carried every slice so far.
        let (meter, link_end) = (LinkMeter::default(), Cell::new(Instant::now()));
        let run_upload = async |_| {
            let (near_end, _far_end) = duplex(1 << 10);
            let (mut sender, _connection) = h2::client::handshake(near_end).await.unwrap();
            let request = http::Request::post("https://qcf/").body(()).unwrap();
            let (_response, mut stream) = sender.send_request(request, false).unwrap();
            let (pacer, start) = (UploadPacer::default(), Instant::now());
            let mut round_time = Duration::ZERO;
            let run_rounds = async {
                let mut queued_count = 0;
                while start.elapsed() < Duration::from_secs(120) {
                    pacer.wait_for_slices().await;
                    let queue_slices = |count: usize| {
                        let time = get_max_transfer_time(count * SLICE_BYTES);
                        link_end.set(link_end.get().max(Instant::now()) + time);
                    };
                    queue_slices(pacer.get_sent_count() - std::mem::take(&mut queued_count));
                    let (round_start, ping_end) = (Instant::now(), link_end.get());
                    let ping = async {
                        while Instant::now() < ping_end {
                            sleep(Duration::from_millis(10)).await;
                            let count = pacer.get_sent_count();
                            queue_slices(count - std::mem::replace(&mut queued_count, count));
                        }
                    };
                    pacer.run_round(&meter, ping).await;
                    round_time = round_start.elapsed();
                }
            };
            tokio::select! {
                biased;
                () = pacer.send_body(&mut stream, vec![0; 1 << 20].into()) => panic!("the body has ended"),
                () = run_rounds => {}
            }
            round_time
        };
        for last_round_time in join_all((0..2).map(run_upload)).await {
            assert!(last_round_time <= MAX_SILENCE_ALLOWANCE, "{last_round_time:?}");
        }
    }
}
