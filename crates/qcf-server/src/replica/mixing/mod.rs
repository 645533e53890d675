//! The mixer: this server's part in generating keys, shuffling batches and decrypting them.
//!
//! It is one task beside the event loop. It acts only on committed state, which it reads from the tip,
//! and its results are transactions. So it keeps no state that a restart must recover, except the key
//! shares and the outputs that it has attested.

mod blobs;
mod dkg;
mod download;
mod environment;
mod hop;
mod jobs;
mod slice;
mod status;
mod step;
mod turns;
mod workers;

use std::{
    collections::{BTreeMap, btree_map::Entry},
    convert::Infallible,
    sync::Arc,
};

use anyhow::Context;
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, BoxFuture, abortable},
    stream::FuturesUnordered,
};
use qcf_consensus::Runtime;
use qcf_protocol::mixing::HopId;
use tokio::sync::mpsc;

use self::step::Step;
pub use self::{
    blobs::{BLOB_PART_SIZE, BlobStore},
    environment::Environment,
    jobs::{BlobReference, JobQuery, JobRequest, JobResult},
    status::MixingStatus,
};
use super::Tip;
use crate::ledger::MixingState;

/// A query that finds the queue full is refused, and its sender repeats it.
pub const QUERY_QUEUE_CAPACITY: usize = 1024;

struct Mixer<E: Runtime> {
    environment: Arc<Environment<E>>,
    /// The next hop or the decryption of each closed batch.
    steps: BTreeMap<HopId, RunningStep>,
    tasks: FuturesUnordered<BoxFuture<'static, anyhow::Result<()>>>,
}

struct RunningStep {
    queries: mpsc::Sender<JobQuery>,
    start_ms: u64,
    row_count: usize,
    _task: AbortOnDrop,
}

/// Ends a future of [`create_abortable`].
struct AbortOnDrop(AbortHandle);

/// Returns only after a storage error. Until the servers mix, it uses no thread and no file.
pub async fn run_mixer<E: Runtime>(
    environment: Environment<E>,
    mut queries: mpsc::Receiver<JobQuery>,
) -> anyhow::Result<Infallible> {
    let (environment, tasks) = (Arc::new(environment), FuturesUnordered::new());
    let mut tips = environment.replica.tip.clone();
    let has_mixing =
        |tip: &Option<Arc<Tip>>| tip.as_ref().is_some_and(|tip| tip.ledger.get_mixing().is_some());
    if tips.wait_for(has_mixing).await.is_err() {
        return std::future::pending().await;
    }
    let blobs = environment.replica.blobs.clone();
    environment
        .run_blocking(move || Ok(blobs.open()?))
        .await
        .context("cannot open the hops' outputs")?;
    tasks.push(dkg::run_dkgs(environment.clone()).boxed());
    let mut mixer = Mixer { environment, steps: BTreeMap::new(), tasks };
    loop {
        tokio::select! {
            biased;
            Ok(()) = tips.changed() => mixer.follow_tip(),
            Some(result) = mixer.tasks.next() => result?,
            Some(query) = queries.recv() => {
                mixer.route_query(query);
            }
            // The replica has stopped, and reports the cause.
            else => return std::future::pending().await,
        }
    }
}

impl<E: Runtime> Mixer<E> {
    fn follow_tip(&mut self) {
        let Some(tip) = self.environment.replica.get_tip() else { return };
        let Some(mixing) = tip.ledger.get_mixing() else { return };
        self.end_finished_steps(mixing);
        let blobs = self.environment.replica.blobs.clone();
        let obsolete_names = blobs.take_obsolete_outputs(mixing);
        if !obsolete_names.is_empty() {
            let remove = move || Ok(blobs.remove_files(&obsolete_names)?);
            self.tasks.push(self.environment.run_blocking(remove).boxed());
        }
        if self.environment.is_current(&tip) {
            self.start_steps(&tip, mixing);
        }
    }

    fn end_finished_steps(&mut self, mixing: &MixingState) {
        let get_next_hop = |id: &HopId| Some(mixing.batches.get(&id.batch)?.get_next_hop(id.batch));
        for (id, step) in self.steps.extract_if(.., |id, _| get_next_hop(id) != Some(*id)) {
            if get_next_hop(&id).is_some_and(|next| next.attempt == id.attempt) {
                let duration_ms = self.environment.get_now_ms() - step.start_ms;
                self.environment.timeouts.lock().record_hop(step.row_count, duration_ms);
            }
        }
    }

    fn start_steps(&mut self, tip: &Tip, mixing: &MixingState) {
        let decryptable = mixing.find_decryptable_batch(&tip.network, tip.ledger.time_ms);
        for (&id, batch) in &mixing.batches {
            let is_due = match batch.is_shuffled(&tip.network) {
                true => decryptable == Some(id),
                false => batch.closing_ms.is_some(),
            };
            if is_due
                && let Entry::Vacant(entry) = self.steps.entry(batch.get_next_hop(id))
                && let Some(step) = Step::new(self.environment.clone(), tip, id)
            {
                let (queries, receiver) = mpsc::channel(QUERY_QUEUE_CAPACITY);
                let (task, handle) = create_abortable(step.run(receiver));
                self.tasks.push(task.map(|result| result.unwrap_or(Ok(()))).boxed());
                let (start_ms, row_count) = (self.environment.get_now_ms(), batch.count_rows());
                entry.insert(RunningStep { queries, start_ms, row_count, _task: handle });
            }
        }
    }

    fn route_query(&self, query: JobQuery) {
        let (peer, id) = (query.peer, query.id);
        let step = self.steps.get(&query.request.get_hop());
        if step.is_none_or(|step| step.queries.try_send(query).is_err()) {
            self.environment.peers.send_response(peer, id, None);
        }
    }
}

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// The future yields `None` once the handle is dropped.
fn create_abortable<F: Future>(
    future: F,
) -> (impl Future<Output = Option<F::Output>>, AbortOnDrop) {
    let (future, handle) = abortable(future);
    (future.map(Result::ok), AbortOnDrop(handle))
}
