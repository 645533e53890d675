//! What the experiments share: the variant under test, the order of trials, and the results.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use parking_lot::Mutex;
use qcf_client::Core;
use rand::seq::SliceRandom;

use super::{
    classifier::{Auc, REFERENCE_PAIR_COUNT, Samples},
    tap::Tap,
};
use crate::temporary_cluster::TemporaryCluster;

/// The delay of a control's directory lookup at 10,000 pairs. Fewer pairs need a longer one.
const LOOKUP_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Experiment<'a> {
    pub cluster: &'a TemporaryCluster,
    pub tap: Arc<Tap>,
    /// Its transport is `tap`.
    pub core: Core,
    pub pair_count: usize,
    /// Selects the positive controls: variants of the client or server with a deliberate leak.
    pub is_leaky: bool,
}

/// Each class equally often, in random order, so that a drift in load favors none.
pub struct TrialQueue<T>(Mutex<Vec<T>>);

/// The AUC for each question.
#[derive(Default)]
pub struct Results(pub Vec<(&'static str, Auc)>);

impl Experiment<'_> {
    pub fn get_lookup_delay(&self, is_registered: bool) -> Duration {
        if !(self.is_leaky && is_registered) {
            return Duration::ZERO;
        }
        LOOKUP_DELAY.mul_f64((REFERENCE_PAIR_COUNT as f64 / self.pair_count as f64).sqrt())
    }
}

/// Runs `run_worker` on each of `inputs`, and concatenates the outputs. Each worker has its own
/// thread, as a phone has its own processor.
pub fn run_workers<'a, I: Sync, T: Send, F: Future<Output = Result<Vec<T>>>>(
    inputs: &'a [I],
    run_worker: impl Fn(&'a I) -> F + Sync,
) -> Result<Vec<T>> {
    let runtime = tokio::runtime::Handle::current();
    std::thread::scope(|scope| {
        let threads: Vec<_> = inputs
            .iter()
            .map(|input| scope.spawn(|| runtime.block_on(run_worker(input))))
            .collect();
        let mut outputs = Vec::new();
        for thread in threads {
            outputs.extend(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
        }
        Ok(outputs)
    })
}

impl<T: Copy> TrialQueue<T> {
    pub fn new(classes: &[T], pair_count: usize) -> Self {
        let mut trials = classes.repeat(pair_count);
        trials.shuffle(&mut rand::rng());
        Self(Mutex::new(trials))
    }

    pub fn pop(&self) -> Option<T> {
        self.0.lock().pop()
    }
}

impl Results {
    pub fn add(&mut self, question: &'static str, samples: &Samples) {
        self.0.push((question, Auc::measure(samples)));
    }

    /// `trials` holds each sample with its class.
    pub fn from_trials(question: &'static str, trials: Vec<(bool, Vec<f32>)>) -> Self {
        let mut samples = Samples::default();
        for (class, features) in trials {
            samples[usize::from(class)].push(features);
        }
        Self(vec![(question, Auc::measure(&samples))])
    }
}
