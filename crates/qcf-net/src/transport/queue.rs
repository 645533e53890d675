//! An operation's wait in a relay's queue of reads.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{sync::MutexGuard, time::Instant};

/// The time of the wait counts as link time, so the operation neither hedges nor times out in it.
#[derive(Default)]
pub struct QueueTimer {
    /// An operation holds one position in the queue, however many calls it has.
    exclusion: tokio::sync::Mutex<()>,
    /// The duration of the earlier waits, and the start of the current one.
    times: Mutex<(Duration, Option<Instant>)>,
}

/// One wait, until it is dropped.
pub struct QueueWait<'a> {
    timer: &'a QueueTimer,
    _exclusion: MutexGuard<'a, ()>,
}

impl QueueTimer {
    /// Returns once any other wait has ended.
    pub async fn start_wait(&self) -> QueueWait<'_> {
        let _exclusion = self.exclusion.lock().await;
        self.times.lock().1 = Some(Instant::now());
        QueueWait { timer: self, _exclusion }
    }

    pub fn get_total_time(&self) -> Duration {
        let (earlier_time, start) = &*self.times.lock();
        *earlier_time + start.map_or(Duration::ZERO, |start| start.elapsed())
    }
}

impl Drop for QueueWait<'_> {
    fn drop(&mut self) {
        let (earlier_time, start) = &mut *self.timer.times.lock();
        *earlier_time += start.take().map_or(Duration::ZERO, |start| start.elapsed());
    }
}
