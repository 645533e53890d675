//! Blocking threads with a bounded queue.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use qcf_io::panics::catch_panic;
use qcf_protocol::envelope::MixRejection;
use tokio::sync::oneshot;

type Job = Box<dyn FnOnce() + Send>;

/// A thread takes the next job itself, so a busy async runtime does not leave it idle.
#[derive(Clone)]
pub(super) struct Lane {
    max_queue_length: usize,
    state: Arc<Mutex<State>>,
}

struct State {
    jobs: VecDeque<Job>,
    free_thread_count: usize,
}

impl Lane {
    pub fn new(thread_count: usize, max_queue_length: usize) -> Self {
        let state = State { jobs: VecDeque::new(), free_thread_count: thread_count };
        Self { max_queue_length, state: Arc::new(state.into()) }
    }

    /// Fails at once if the queue is full. Dropping the future cancels `job` unless it has started.
    pub async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, MixRejection> {
        let (sender, receiver) = oneshot::channel();
        self.enqueue_job(Box::new(move || {
            if !sender.is_closed() {
                let _ = sender.send(catch_panic(job));
            }
        }))?;
        let result = receiver.await.expect("a job is dropped only with its receiver");
        Ok(result.expect("the job of a request panicked"))
    }

    fn enqueue_job(&self, job: Job) -> Result<(), MixRejection> {
        let mut state = self.state.lock();
        if state.jobs.len() >= self.max_queue_length {
            return Err(MixRejection::Overloaded);
        }
        state.jobs.push_back(job);
        if state.free_thread_count > 0 {
            state.free_thread_count -= 1;
            drop(state);
            let lane = self.clone();
            let jobs = std::iter::from_fn(move || lane.take_job());
            tokio::task::spawn_blocking(|| jobs.for_each(|job| job()));
        }
        Ok(())
    }

    /// Frees the calling thread if the queue is empty.
    fn take_job(&self) -> Option<Job> {
        let mut state = self.state.lock();
        state.free_thread_count += usize::from(state.jobs.is_empty());
        state.jobs.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn full_queue_refuses_a_job_and_a_canceled_job_never_runs() {
        let (lane, indexes) = (Lane::new(1, 2), Arc::new(Mutex::new(Vec::new())));
        let ((start_sender, start), (unblock_sender, unblock)) =
            (oneshot::channel(), oneshot::channel::<()>());
        let mut running = lane.run_job(|| (start_sender.send(()), unblock.blocking_recv())).boxed();
        assert_eq!(running.as_mut().now_or_never(), None);
        start.await.unwrap();
        let mut jobs = [0, 1, 2].map(|index| {
            let indexes = indexes.clone();
            lane.run_job(move || indexes.lock().push(index)).boxed()
        });
        let results = jobs.each_mut().map(FutureExt::now_or_never);
        assert_eq!(results, [None, None, Some(Err(MixRejection::Overloaded))]);
        let [canceled, queued, _] = jobs;
        drop((canceled, unblock_sender));
        queued.await.unwrap();
        assert_eq!(*indexes.lock(), [1]);
    }
}
