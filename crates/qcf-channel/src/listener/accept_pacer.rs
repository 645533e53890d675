//! Back-pressure on new connections while the process is short of CPU time.
//!
//! A handshake costs a third of a whole read. Accepting every connection, only to refuse its
//! request, would leave little time for serving any. So the excess waits in the kernel's backlog,
//! where it costs nothing.

use std::time::Duration;

use tokio::{
    runtime::Handle,
    time::{Instant, sleep, timeout},
};

/// Tasks that wait longer than this for a thread show that the threads are saturated.
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(20);
/// The connections that each thread gets between two measurements: about 4 ms of handshakes.
const BATCH_COUNT_PER_THREAD: usize = 16;
/// Open connections that keep the threads saturated cannot lock out new ones.
const MAX_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct AcceptPacer {
    accepted_count: usize,
}

impl AcceptPacer {
    /// Returns once the next connection may be accepted, and whether the threads were saturated.
    pub async fn wait_for_capacity(&mut self) -> bool {
        self.accepted_count += 1;
        if self.accepted_count < BATCH_COUNT_PER_THREAD * Handle::current().metrics().num_workers()
        {
            return false;
        }
        self.accepted_count = 0;
        let mut was_saturated = false;
        let pause = async {
            while measure_scheduling_delay().await > MAX_SCHEDULING_DELAY {
                was_saturated = true;
            }
        };
        timeout(MAX_PAUSE, pause).await.is_err() || was_saturated
    }
}

/// A task that a timer wakes queues behind all runnable ones.
async fn measure_scheduling_delay() -> Duration {
    let start = Instant::now();
    let _ = tokio::spawn(sleep(Duration::from_millis(1))).await;
    start.elapsed()
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// Returns how long three batches take.
    async fn measure_batches() -> Duration {
        let (start, mut pacer) = (Instant::now(), AcceptPacer::default());
        for _ in 0..3 * BATCH_COUNT_PER_THREAD {
            pacer.wait_for_capacity().await;
        }
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn accepting_slows_down_only_while_the_thread_is_saturated_and_never_stops() {
        let busy_task = tokio::spawn(async {
            loop {
                advance(2 * MAX_SCHEDULING_DELAY).await;
            }
        });
        let duration = measure_batches().await;
        assert!((3 * MAX_PAUSE..30 * MAX_PAUSE).contains(&duration), "{duration:?}");
        busy_task.abort();
        assert!(measure_batches().await < MAX_SCHEDULING_DELAY);
    }
}
