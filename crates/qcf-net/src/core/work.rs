//! Proof of work on all cores, in rounds that can be reported, stored and cancelled.

use std::{
    num::NonZero,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qcf_crypto::{
    Digest,
    work::{Puzzle, SOLUTION_COUNT, Work},
};

use crate::blocking::run_blocking;

/// The time between two reports of progress, and from a cancellation until the threads end.
const ROUND_DURATION: Duration = Duration::from_millis(100);
/// About 8 ms. A thread costs more than it saves for less.
const MIN_EVALUATIONS_PER_THREAD: u32 = 64;

/// How far one challenge has been searched at one difficulty. The default is the start.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WorkState {
    next_counter: u32,
    /// Every solution below `next_counter`, in ascending order.
    solutions: Vec<u32>,
}

/// The order in which counters are tested.
#[derive(Clone, Copy)]
enum CounterOrder {
    Ascending,
    /// Each evaluation draws its counter, so [`WorkState::next_counter`] only counts them.
    Random,
}

impl WorkState {
    pub fn get_evaluation_count(&self) -> u32 {
        self.next_counter
    }

    /// Returns the evaluations so far, as a percentage of those plus the expected remaining ones.
    /// It never decreases.
    pub fn estimate_percent(&self, difficulty: u32) -> u8 {
        let missing_count = SOLUTION_COUNT.saturating_sub(self.solutions.len()) as u64;
        let remaining_count = missing_count * u64::from(difficulty).div_ceil(SOLUTION_COUNT as u64);
        let done_count = u64::from(self.next_counter);
        (100 * done_count / (done_count + remaining_count).max(1)) as u8
    }
}

/// Like [`resume_work`], from the start.
pub async fn solve_work(challenge: Digest, difficulty: u32) -> Option<Work> {
    resume_work(challenge, difficulty, WorkState::default(), |_| {}).await
}

/// Continues `state` on all cores until the future is dropped, and passes each new state to
/// `on_progress`. Returns `None` only if too few counters solve the challenge.
///
/// The result has the lowest solutions, so it does not show the number of cores.
pub async fn resume_work(
    challenge: Digest,
    difficulty: u32,
    state: WorkState,
    on_progress: impl FnMut(&WorkState),
) -> Option<Work> {
    run_rounds(challenge, difficulty, CounterOrder::Ascending, state, on_progress).await
}

/// Like [`resume_work`], with random counters. The result does not show the number of
/// evaluations, so the duration gives the device's speed only with an error of 50%.
pub(super) async fn solve_work_in_random_order(
    challenge: Digest,
    difficulty: u32,
    state: WorkState,
    on_progress: impl FnMut(&WorkState),
) -> Option<Work> {
    run_rounds(challenge, difficulty, CounterOrder::Random, state, on_progress).await
}

async fn run_rounds(
    challenge: Digest,
    difficulty: u32,
    order: CounterOrder,
    mut state: WorkState,
    mut on_progress: impl FnMut(&WorkState),
) -> Option<Work> {
    while state.solutions.len() < SOLUTION_COUNT && state.next_counter < u32::MAX {
        state = run_blocking(move || {
            run_round(&challenge, difficulty, order, state, u32::MAX, ROUND_DURATION)
        })
        .await;
        on_progress(&state);
    }
    state.solutions.first_chunk().copied().map(Work)
}

/// Tests counters below `end_counter` for `duration`, or until there are enough solutions.
fn run_round(
    challenge: &Digest,
    difficulty: u32,
    order: CounterOrder,
    state: WorkState,
    end_counter: u32,
    duration: Duration,
) -> WorkState {
    let deadline = Instant::now() + duration;
    let (next_counter, solutions) =
        (AtomicU32::new(state.next_counter), Mutex::new(state.solutions));
    let test_counters = || {
        let puzzle = Puzzle::new(challenge, difficulty);
        let increment = |counter: u32| (counter < end_counter).then(|| counter + 1);
        while let Ok(counter) = next_counter.fetch_update(Relaxed, Relaxed, increment) {
            let counter = match order {
                CounterOrder::Ascending => counter,
                CounterOrder::Random => rand::random(),
            };
            if puzzle.is_solution(counter) {
                solutions.lock().push(counter);
            }
            if solutions.lock().len() >= SOLUTION_COUNT || Instant::now() >= deadline {
                break;
            }
        }
    };
    let core_count = thread::available_parallelism().map_or(1, NonZero::get);
    thread::scope(|scope| {
        for _ in 1..core_count.min((difficulty / MIN_EVALUATIONS_PER_THREAD) as usize) {
            // The other threads take the counters of one that cannot be started.
            let _ = thread::Builder::new().spawn_scoped(scope, test_counters);
        }
        test_counters();
    });
    let mut solutions = solutions.into_inner();
    solutions.sort_unstable();
    solutions.dedup();
    WorkState { next_counter: next_counter.into_inner(), solutions }
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use super::*;

    const DIFFICULTY: u32 = 512;

    #[tokio::test]
    async fn work_in_random_order_is_valid_and_does_not_show_its_evaluation_count() {
        let challenge = Digest([1; 32]);
        let solve = async || {
            solve_work_in_random_order(challenge, DIFFICULTY, WorkState::default(), |_| {}).await
        };
        let (first, second) = (solve().await.unwrap(), solve().await.unwrap());
        assert!(first.verify(&challenge, DIFFICULTY) && second.verify(&challenge, DIFFICULTY));
        assert!(first != second && first.0[SOLUTION_COUNT - 1] > 1 << 20, "{first:?}");
    }

    #[tokio::test]
    async fn parallel_and_resumed_searches_find_the_solutions_of_one_thread() {
        for challenge in [1, 2, 3].map(|byte| Digest([byte; 32])) {
            let expected = Work::solve(&challenge, DIFFICULTY, || ControlFlow::Continue(()));
            assert_eq!(solve_work(challenge, DIFFICULTY).await, expected);

            let end_counter = expected.unwrap().0[2];
            let state = run_round(
                &challenge,
                DIFFICULTY,
                CounterOrder::Ascending,
                WorkState::default(),
                end_counter,
                ROUND_DURATION,
            );
            let mut percents = vec![state.estimate_percent(DIFFICULTY)];
            let record_percent =
                |state: &WorkState| percents.push(state.estimate_percent(DIFFICULTY));
            assert_eq!(resume_work(challenge, DIFFICULTY, state, record_percent).await, expected);
            assert!(percents[0] < 100 && percents.is_sorted() && percents.ends_with(&[100]));
        }
    }
}
