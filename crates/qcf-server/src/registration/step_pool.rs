//! Runs the registration steps that take milliseconds of CPU time, off the runtime's threads.

use std::sync::Arc;

use qcf_io::panics::catch_panic;
use qcf_protocol::Rejection;
use tokio::sync::{Semaphore, oneshot};

/// About a second of share requests on two cores. Further requests are shed.
const MAX_QUEUED_STEP_COUNT: usize = 256;

pub(super) struct StepPool {
    slots: Arc<Semaphore>,
}

impl Default for StepPool {
    fn default() -> Self {
        Self { slots: Arc::new(Semaphore::new(MAX_QUEUED_STEP_COUNT)) }
    }
}

impl StepPool {
    /// Runs `step` on a pool with one thread for each core. Its threads take the next step
    /// themselves, so no core idles while a task of the busy runtime waits to hand one over.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Rejection> {
        let slot = self.slots.clone().try_acquire_owned().map_err(|_| Rejection::Overloaded)?;
        let (reply, receiver) = oneshot::channel();
        // The closure holds the slot, because it stays queued if the client cancels.
        rayon::spawn_fifo(move || {
            let _slot = slot;
            if !reply.is_closed()
                && let Some(result) = catch_panic(step)
            {
                let _ = reply.send(result);
            }
        });
        receiver.await.map_err(|_| Rejection::Unavailable)
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use futures::FutureExt;
    use parking_lot::RwLock;

    use super::*;

    /// Each request is polled once, and then the runtime is busy: this test never yields to it.
    #[tokio::test]
    async fn queued_steps_run_while_the_runtime_is_busy_and_the_queue_is_bounded() {
        let (pool, gate) = (StepPool::default(), Arc::new(RwLock::new(0)));
        let (sender, finished_steps) = mpsc::channel();
        let closed_gate = gate.write();
        let start_step = || {
            let (gate, sender) = (gate.clone(), sender.clone());
            let step = move || sender.send(*gate.read()).is_ok();
            let mut request = Box::pin(tokio::task::unconstrained(pool.run(step)));
            (request.as_mut().now_or_never(), request)
        };
        let requests = Vec::from_iter((0..MAX_QUEUED_STEP_COUNT).map(|_| start_step()));
        assert!(requests.iter().all(|(result, _)| result.is_none()));
        assert_eq!(start_step().0, Some(Err(Rejection::Overloaded)));

        drop(closed_gate);
        for finished_count in 0..MAX_QUEUED_STEP_COUNT {
            let finished = finished_steps.recv_timeout(Duration::from_secs(30));
            assert!(finished.is_ok(), "only {finished_count} steps ran");
        }
    }
}
