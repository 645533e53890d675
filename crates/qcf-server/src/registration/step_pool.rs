//! Runs the registration steps that take milliseconds of CPU time, off the runtime's threads.

use std::sync::Arc;

use qcf_io::panics::catch_panic;
use qcf_protocol::Rejection;
use tokio::sync::{Semaphore, oneshot};

/// With the later steps of those registrations, about half a second on two cores. Further ones are shed.
const MAX_QUEUED_FIRST_STEP_COUNT: usize = 128;
/// About two seconds of share requests on two cores, and the notices of several blocks.
const MAX_QUEUED_LATER_STEP_COUNT: usize = 768;

/// Each stage has its own slots in one queue. Under overload only new registrations are shed, and they
/// enter at the rate at which the others finish, so the servers' work on a registration is not wasted.
#[derive(Clone, Copy)]
pub(super) enum Stage {
    /// The request for a challenge mail.
    First,
    /// A token or shares, for which the address has been proven.
    Later,
}

pub(super) struct StepPool {
    /// By stage.
    slots: [Arc<Semaphore>; 2],
}

impl Default for StepPool {
    fn default() -> Self {
        let counts = [MAX_QUEUED_FIRST_STEP_COUNT, MAX_QUEUED_LATER_STEP_COUNT];
        Self { slots: counts.map(|count| Arc::new(Semaphore::new(count))) }
    }
}

impl StepPool {
    /// Runs `step` on a pool with one thread for each core. Its threads take the next step
    /// themselves, so no core idles while a task of the busy runtime waits to hand one over.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        stage: Stage,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Rejection> {
        let slots = self.slots[stage as usize].clone();
        let slot = slots.try_acquire_owned().map_err(|_| Rejection::Overloaded)?;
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
    async fn queued_steps_run_while_the_runtime_is_busy_and_each_stage_has_its_own_bound() {
        let (pool, gate) = (StepPool::default(), Arc::new(RwLock::new(0)));
        let (sender, finished_steps) = mpsc::channel();
        let closed_gate = gate.write();
        let start_step = |stage| {
            let (gate, sender) = (gate.clone(), sender.clone());
            let step = move || sender.send(*gate.read()).is_ok();
            let mut request = Box::pin(tokio::task::unconstrained(pool.run(stage, step)));
            (request.as_mut().now_or_never(), request)
        };
        let mut requests = Vec::new();
        for (stage, count) in [
            (Stage::First, MAX_QUEUED_FIRST_STEP_COUNT),
            (Stage::Later, MAX_QUEUED_LATER_STEP_COUNT),
        ] {
            requests.extend((0..count).map(|_| start_step(stage)));
            assert!(requests.iter().all(|(result, _)| result.is_none()));
            assert_eq!(start_step(stage).0, Some(Err(Rejection::Overloaded)));
        }

        drop(closed_gate);
        for finished_count in 0..requests.len() {
            let finished = finished_steps.recv_timeout(Duration::from_secs(30));
            assert!(finished.is_ok(), "only {finished_count} steps ran");
        }
    }
}
