//! Runs the registration steps that take milliseconds of CPU time, off the runtime's threads.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use qcf_io::panics::catch_panic;
use qcf_protocol::Rejection;
use tokio::sync::oneshot;

use super::issued_tokens::TokenId;

/// The mean duration of a stage follows about this many of its last steps.
const AVERAGED_STEP_COUNT: u32 = 64;
/// A longer step counts as this long. The process was probably stopped meanwhile.
const MAX_STEP_DURATION: Duration = Duration::from_millis(500);

/// Each stage has its own queue, and the queues share the threads' time by their weights. So a flood of
/// one stage stops no other, and the cheap steps do not wait behind the shares.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Stage {
    Challenge,
    Token,
    /// A request for shares with a token that this process has issued, and for which no step has run.
    Shares,
    /// Any other request for shares. Anyone can send these without limit.
    RepeatedShares,
}

#[derive(Default)]
pub(super) struct StepPool(Arc<Mutex<Queues>>);

#[derive(Default)]
struct Queues {
    /// By stage.
    queues: [Queue; Stage::ALL.len()],
    /// That of the queue whose step started last.
    virtual_time: Duration,
}

#[derive(Default)]
struct Queue {
    steps: VecDeque<QueuedStep>,
    /// The duration of its steps so far, divided by its weight.
    virtual_time: Duration,
    /// Of the steps that succeeded. It includes the time that other threads had the core.
    mean_duration: Duration,
}

struct QueuedStep {
    /// Returns whether the step has succeeded.
    run: Box<dyn FnOnce() -> bool + Send>,
    /// It has no strong reference once the client has cancelled the step.
    caller: Weak<()>,
    /// [`Stage::Shares`] holds at most one step for each token.
    token: Option<TokenId>,
}

impl Stage {
    const ALL: [Self; 4] = [Self::Challenge, Self::Token, Self::Shares, Self::RepeatedShares];

    /// Further steps are shed, and their clients repeat them.
    fn get_max_queue_length(self) -> usize {
        match self {
            // About 7 s on four cores, which admission control leaves to bursts.
            Self::Shares => 2048,
            _ => 512,
        }
    }

    fn get_weight(self) -> u32 {
        if self == Self::Shares { 4 } else { 1 }
    }
}

impl StepPool {
    /// Runs `step` on a pool with one thread for each core. Its threads take the next step
    /// themselves, so no core idles while a task of the busy runtime waits to hand one over.
    pub(super) async fn run<T: Send + 'static, E: From<Rejection> + Send + 'static>(
        &self,
        stage: Stage,
        token: Option<TokenId>,
        step: impl FnOnce() -> Result<T, E> + Send + 'static,
    ) -> Result<T, E> {
        let ((reply, receiver), caller) = (oneshot::channel(), Arc::new(()));
        let run = Box::new(move || {
            let result = catch_panic(step).unwrap_or_else(|| Err(Rejection::Unavailable.into()));
            let is_success = result.is_ok();
            _ = reply.send(result);
            is_success
        });
        let step = QueuedStep { run, caller: Arc::downgrade(&caller), token };
        if self.0.lock().push_step(stage, step)? {
            let queues = self.0.clone();
            rayon::spawn_fifo(move || {
                let step = queues.lock().pop_step().filter(|(_, step)| !step.is_cancelled());
                let Some((stage, step)) = step else { return };
                let start = Instant::now();
                let is_success = (step.run)();
                queues.lock().record_duration(stage, start.elapsed(), is_success);
            });
        }
        receiver.await.map_err(|_| Rejection::Unavailable)?
    }

    /// Returns how long all threads would need for the queued steps of [`Stage::Shares`].
    pub(super) fn estimate_backlog(&self) -> Duration {
        self.0.lock().estimate_backlog(rayon::current_num_threads())
    }

    /// Queues a step that no thread takes while another stage has any.
    #[cfg(test)]
    pub(super) fn set_backlog(&self, backlog: Duration) {
        let queue = &mut self.0.lock().queues[Stage::Shares as usize];
        queue.steps = [QueuedStep::create_empty()].into();
        queue.mean_duration = backlog * rayon::current_num_threads() as u32;
        queue.virtual_time = Duration::MAX;
    }

    /// Replaces the steps of `stage` with `step_count` for which no thread starts, up to its limit.
    #[cfg(test)]
    pub(super) fn set_queue_length(&self, stage: Stage, step_count: usize) {
        let steps =
            (0..step_count.min(stage.get_max_queue_length())).map(|_| QueuedStep::create_empty());
        self.0.lock().queues[stage as usize].steps = steps.collect();
    }
}

impl QueuedStep {
    fn is_cancelled(&self) -> bool {
        self.caller.strong_count() == 0
    }

    #[cfg(test)]
    fn create_empty() -> Self {
        Self { run: Box::new(|| true), caller: Weak::new(), token: None }
    }
}

impl Queues {
    /// Returns false if `step` has replaced a cancelled one with its token, whose position it keeps.
    fn push_step(&mut self, mut stage: Stage, step: QueuedStep) -> Result<bool, Rejection> {
        let steps = &mut self.queues[stage as usize].steps;
        match step.token.and_then(|token| steps.iter_mut().find(|it| it.token == Some(token))) {
            Some(queued) if queued.is_cancelled() => {
                *queued = step;
                return Ok(false);
            }
            Some(_) => stage = Stage::RepeatedShares,
            None => {}
        }
        let queue = &mut self.queues[stage as usize];
        if queue.steps.len() >= stage.get_max_queue_length() {
            return Err(Rejection::Overloaded);
        }
        // An idle queue accumulates no credit.
        queue.virtual_time = queue.virtual_time.max(self.virtual_time);
        queue.steps.push_back(step);
        Ok(true)
    }

    fn pop_step(&mut self) -> Option<(Stage, QueuedStep)> {
        let (stage, queue) = (Stage::ALL.into_iter().zip(&mut self.queues))
            .filter(|(_, queue)| !queue.steps.is_empty())
            .min_by_key(|(_, queue)| queue.virtual_time)?;
        self.virtual_time = queue.virtual_time;
        Some((stage, queue.steps.pop_front()?))
    }

    fn record_duration(&mut self, stage: Stage, duration: Duration, is_success: bool) {
        let queue = &mut self.queues[stage as usize];
        let duration = duration.min(MAX_STEP_DURATION);
        queue.virtual_time += duration / stage.get_weight();
        // A refusal takes microseconds, so a flood of them would hide the backlog.
        if is_success {
            queue.mean_duration =
                (queue.mean_duration * (AVERAGED_STEP_COUNT - 1) + duration) / AVERAGED_STEP_COUNT;
        }
    }

    fn estimate_backlog(&self, thread_count: usize) -> Duration {
        let queue = &self.queues[Stage::Shares as usize];
        queue.mean_duration.mul_f64(queue.steps.len() as f64 / thread_count as f64)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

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
            let step = move || Ok(sender.send(*gate.read()).is_ok());
            let mut request = Box::pin(tokio::task::unconstrained(pool.run(stage, None, step)));
            (request.as_mut().now_or_never(), request)
        };
        // Each thread takes one of these, and waits at the gate.
        let mut requests = Vec::new();
        for _ in 0..rayon::current_num_threads() {
            requests.push(start_step(Stage::Token));
            while pool.0.lock().queues.iter().any(|queue| !queue.steps.is_empty()) {
                std::thread::yield_now();
            }
        }
        for stage in Stage::ALL {
            requests.extend((0..stage.get_max_queue_length()).map(|_| start_step(stage)));
            assert!(requests.iter().all(|(result, _)| result.is_none()));
            assert_eq!(start_step(stage).0, Some(Err(Rejection::Overloaded)));
        }

        drop(closed_gate);
        for finished_count in 0..requests.len() {
            let finished = finished_steps.recv_timeout(Duration::from_secs(30));
            assert!(finished.is_ok(), "only {finished_count} steps ran");
        }
    }

    fn fill_queue(queues: &mut Queues, stage: Stage) {
        while queues.push_step(stage, QueuedStep::create_empty()).is_ok() {}
    }

    /// Runs steps for a second while `stages` are full, and returns the count of each stage.
    fn count_steps(queues: &mut Queues, stages: &[Stage]) -> [u32; 4] {
        let (mut counts, mut time) = ([0; 4], Duration::ZERO);
        while time < Duration::from_secs(1) {
            stages.iter().for_each(|stage| fill_queue(queues, *stage));
            let (stage, _) = queues.pop_step().unwrap();
            let duration = Duration::from_micros([500, 250, 5000, 5000][stage as usize]);
            queues.record_duration(stage, duration, true);
            counts[stage as usize] += 1;
            time += duration;
        }
        counts
    }

    #[test]
    fn floods_of_the_other_stages_leave_the_shares_over_half_of_the_time() {
        let mut queues = Queues::default();
        assert_eq!(count_steps(&mut queues, &[Stage::Shares]), [0, 0, 200, 0]);
        let counts = count_steps(&mut queues, &Stage::ALL);
        for (count, expected) in counts.into_iter().zip([286, 571, 114, 29]) {
            assert!(count.abs_diff(expected) <= expected / 20, "{counts:?}");
        }
    }

    #[test]
    fn backlog_counts_only_first_requests_for_shares() {
        let mut queues = Queues::default();
        for stage in [Stage::Challenge, Stage::Token, Stage::RepeatedShares, Stage::Shares] {
            assert_eq!(queues.estimate_backlog(4), Duration::ZERO);
            (0..1000).for_each(|_| queues.record_duration(stage, Duration::from_millis(10), true));
            fill_queue(&mut queues, stage);
        }
        assert_eq!(queues.estimate_backlog(4).as_millis() / 100, 51);
        queues.record_duration(Stage::Shares, Duration::from_secs(600), true);
        assert!(queues.estimate_backlog(4) < Duration::from_secs(10));
    }

    #[tokio::test]
    async fn refused_steps_leave_the_mean_duration_unchanged() {
        let (pool, expected) = (StepPool::default(), Duration::from_millis(10));
        pool.0.lock().queues[Stage::Shares as usize].mean_duration = expected;
        let result = pool.run(Stage::Shares, None, || Err::<(), _>(Rejection::Invalid)).await;
        assert_eq!(result, Err(Rejection::Invalid));
        // The thread records the duration after the response, and then releases its reference.
        while Arc::strong_count(&pool.0) > 1 {
            std::thread::yield_now();
        }
        assert_eq!(pool.0.lock().queues[Stage::Shares as usize].mean_duration, expected);
    }
}
