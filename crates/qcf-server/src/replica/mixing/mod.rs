//! The mixer: this server's part in generating keys, shuffling batches and decrypting them.
//!
//! It is one task beside the event loop. It acts only on committed state, which it reads from the tip,
//! and its results are transactions. So it keeps no state that a restart must recover, except the key
//! shares and the outputs that it has attested.

mod audit_cache;
mod blobs;
mod claims;
mod dkg;
mod download;
mod environment;
mod export;
mod hop;
mod jobs;
mod lag;
mod preparation;
mod schedule;
mod share_files;
mod slice;
mod status;
mod step;
mod stripes;
mod turns;
mod upload;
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
use qcf_mixnet::KeySet;
use qcf_protocol::{
    Signers,
    mixing::{BatchId, HopId, ProofKind, Transaction},
};
use tokio::sync::mpsc;

use self::{audit_cache::AuditCache, environment::RolePenalties, step::Step, turns::StepLoad};
pub use self::{
    blobs::{BLOB_PART_SIZE, BlobStore, SLICE_DIGESTS_OFFSET},
    claims::{ClaimedValue, SignedClaim, SliceClaim, hash_check_share, hash_share_list},
    environment::Environment,
    export::{ExportFiles, ExportRequest, ExportResult, ExportedBatch},
    jobs::{BlobReference, JobQuery, JobRequest, JobResult},
    status::MixingStatus,
    turns::list_hop_order,
    upload::PartQuery,
};
use super::{
    Tip,
    evidence::{Evidence, find_accused_dealer},
};
use crate::ledger::{MixingState, mixing::Batch};

/// A query that finds the queue full is refused, and its sender repeats it.
pub const QUERY_QUEUE_CAPACITY: usize = 1024;
/// Only the oldest batches within both limits are shuffled, which bounds memory and the files of hops that
/// are not committed. That is two of the largest batches, or 12 at the peak rate.
const MAX_SHUFFLED_ROW_COUNT: usize = 1 << 20;
const MAX_SHUFFLED_BATCH_COUNT: usize = 32;
/// The batches after the oldest that are decrypted meanwhile, since that takes longer than a short slot.
const DECRYPTED_AHEAD_COUNT: usize = 4;
/// One batch in this many ends the oldest penalty of each role.
const RELEASE_BATCH_COUNT: u8 = 16;

/// What the event loop passes to the mixer.
pub enum MixerInput {
    Job(JobQuery),
    Part(PartQuery),
    /// Any but envelopes, with the epoch of its block.
    Committed(u64, Arc<Transaction>),
}

struct Mixer<E: Runtime> {
    environment: Arc<Environment<E>>,
    /// The next hop or the decryption of each closed batch.
    steps: BTreeMap<HopId, RunningStep>,
    part_queries: mpsc::Sender<PartQuery>,
    tasks: FuturesUnordered<BoxFuture<'static, anyhow::Result<()>>>,
}

struct RunningStep {
    queries: mpsc::Sender<JobQuery>,
    start_ms: u64,
    load: StepLoad,
    /// See [`Step::exempt_servers`].
    exempt_servers: Signers,
    /// That of the shares with which a decryption works. A hop needs no share.
    share_number: Option<u64>,
    _task: AbortOnDrop,
}

/// Ends a future of [`create_abortable`].
struct AbortOnDrop(AbortHandle);

/// Returns only after a storage error. Until the servers mix, it uses no thread and no file.
pub async fn run_mixer<E: Runtime>(
    environment: Environment<E>,
    mut inputs: mpsc::Receiver<MixerInput>,
) -> anyhow::Result<Infallible> {
    let (environment, tasks) = (Arc::new(environment), FuturesUnordered::new());
    let mut tips = environment.replica.tip.clone();
    let has_mixing =
        |tip: &Option<Arc<Tip>>| tip.as_ref().is_some_and(|tip| tip.ledger.get_mixing().is_some());
    if tips.wait_for(has_mixing).await.is_err() {
        return std::future::pending().await;
    }
    let blobs = environment.replica.blobs.clone();
    let audit_cache = environment
        .run_blocking(move || {
            Ok(blobs.open().and_then(|()| AuditCache::open(blobs.get_data_directory()))?)
        })
        .await
        .context("cannot open the hops' outputs")?;
    environment.audit_cache.get_or_init(|| Arc::new(audit_cache));
    tasks.push(export::serve_exports(environment.clone()).boxed());
    tasks.push(lag::report_lag(environment.clone()).boxed());
    tasks.push(dkg::run_dkgs(environment.clone()).boxed());
    let (part_queries, receiver) = mpsc::channel(QUERY_QUEUE_CAPACITY);
    tasks.push(upload::serve_parts(environment.clone(), receiver).boxed());
    let mut mixer = Mixer { environment, steps: BTreeMap::new(), part_queries, tasks };
    loop {
        tokio::select! {
            biased;
            Ok(()) = tips.changed() => mixer.follow_tip(),
            Some(result) = mixer.tasks.next() => result?,
            Some(input) = inputs.recv() => mixer.route_input(input),
            // The replica has stopped, and reports the cause.
            else => return std::future::pending().await,
        }
    }
}

impl<E: Runtime> Mixer<E> {
    fn follow_tip(&mut self) {
        let Some(tip) = self.environment.replica.get_tip() else { return };
        let Some(mixing) = tip.ledger.get_mixing() else { return };
        let (due_hops, epoch) = (list_due_hops(&tip, mixing), tip.network.get_config().epoch);
        self.end_steps(&tip, mixing, &due_hops);
        if self.environment.penalties.lock().epoch != epoch {
            *self.environment.penalties.lock() = RolePenalties { epoch, ..Default::default() };
        }
        let is_shuffling = |id: &BatchId| {
            due_hops.iter().any(|hop| hop.batch == *id)
                && !mixing.batches[id].is_shuffled(&tip.network)
        };
        self.environment.decoded_outputs.lock().retain(|id, _| is_shuffling(id));
        let is_pending = |id: &HopId| {
            is_shuffling(&id.batch) && *id >= mixing.batches[&id.batch].get_next_hop(id.batch)
        };
        self.environment.prepared_hops.lock().retain(|id, _| is_pending(id));
        let blobs = self.environment.replica.blobs.clone();
        let obsolete_names = blobs.take_obsolete_outputs(mixing);
        if !obsolete_names.is_empty() {
            let remove = move || Ok(blobs.remove_files(&obsolete_names)?);
            self.tasks.push(self.environment.run_blocking(remove).boxed());
        }
        if self.environment.is_current(&tip) {
            self.start_steps(&tip, mixing, &due_hops);
        }
    }

    fn end_steps(&mut self, tip: &Tip, mixing: &MixingState, due_hops: &[HopId]) {
        // A repair replaces the shares of a batch that is decrypted ahead, and blocks then refuse the old ones.
        // A step holds keys, and a removed server may never commit the block that ends it.
        let is_obsolete = |id: &HopId, step: &mut RunningStep| {
            tip.membership.is_none()
                || !due_hops.contains(id)
                || step.share_number != find_share_number(tip, mixing, id.batch)
        };
        let steps = Vec::from_iter(self.steps.extract_if(.., is_obsolete));
        for (id, step) in steps {
            if let Some(batch) = mixing.batches.get(&id.batch)
                && let next = batch.get_next_hop(id.batch)
                && next.attempt == id.attempt
                && next.index > id.index
            {
                self.record_hop(tip, id, batch, &step);
            }
        }
    }

    /// Penalizes the servers that the author of the committed hop `id` has passed, and a late author.
    fn record_hop(&self, tip: &Tip, id: HopId, batch: &Batch, step: &RunningStep) {
        let Some((own_index, _)) = tip.membership else { return };
        let (environment, server_count) =
            (&self.environment, tip.network.get_config().roster.members.len());
        let (earlier_authors, later_authors) = batch.authors.split_at(id.index.into());
        let connected = environment.list_connected_servers(&tip.network, own_index);
        let (mut penalties, mut timeouts) =
            (environment.penalties.lock(), environment.timeouts.lock());
        let penalized = penalties.authors.list_servers();
        let mut slow_servers = list_hop_order(&id, earlier_authors, server_count)
            .into_iter()
            .take_while(|server| *server != later_authors[0])
            .filter(|&it| connected.contains(it) && !penalized.contains(it))
            .filter(|it| !earlier_authors.contains(it) && !step.exempt_servers.contains(*it))
            .collect::<Vec<_>>();
        let duration_ms = environment.get_now_ms().saturating_sub(step.start_ms);
        // The first author cannot prepare its hop, and so takes twice as long as the others.
        if slow_servers.is_empty() && later_authors.len() == 1 && id.index > 0 {
            slow_servers
                .extend(timeouts.is_late(step.load, duration_ms).then_some(later_authors[0]));
        }
        timeouts.record_hop(step.load, duration_ms);
        slow_servers.into_iter().for_each(|it| penalties.authors.add_server(it, server_count));
        let digest = qcf_crypto::hash::hash_labeled("qcf-v3-penalty-release", &id.batch);
        if id.index == 0 && digest.0[0].is_multiple_of(RELEASE_BATCH_COUNT) {
            penalties.authors.remove_oldest();
            penalties.combiners.remove_oldest();
            penalties.responders.remove_oldest();
        }
    }

    fn start_steps(&mut self, tip: &Tip, mixing: &MixingState, due_hops: &[HopId]) {
        let count_rows = |hop: &HopId| mixing.batches[&hop.batch].count_rows();
        let total_count: usize = due_hops.iter().map(count_rows).sum();
        let max_row_count = due_hops.iter().map(count_rows).max().unwrap_or(0);
        for hop in due_hops {
            let row_count = count_rows(hop);
            let load =
                StepLoad { row_count, other_row_count: total_count - row_count, max_row_count };
            if let Entry::Vacant(entry) = self.steps.entry(*hop)
                && let Some(step) = Step::new(self.environment.clone(), tip, hop.batch, load)
            {
                let (queries, receiver) = mpsc::channel(QUERY_QUEUE_CAPACITY);
                let exempt_servers = step.exempt_servers;
                let (task, handle) = create_abortable(step.run(receiver));
                self.tasks.push(task.map(|result| result.unwrap_or(Ok(()))).boxed());
                let start_ms = self.environment.get_now_ms();
                let share_number = find_share_number(tip, mixing, hop.batch);
                entry.insert(RunningStep {
                    queries,
                    start_ms,
                    load,
                    exempt_servers,
                    share_number,
                    _task: handle,
                });
            }
        }
    }

    fn route_input(&self, input: MixerInput) {
        let (peer, id, is_queued) = match input {
            MixerInput::Job(query) => {
                if let JobRequest::RecordLag { lag_us } = *query.request {
                    return self.environment.record_lag(query.peer, lag_us);
                }
                let step = query.request.find_hop().and_then(|hop| self.steps.get(&hop));
                (
                    query.peer,
                    query.id,
                    step.is_some_and(|step| step.queries.try_send(query).is_ok()),
                )
            }
            MixerInput::Part(query) => {
                (query.peer, query.id, self.part_queries.try_send(query).is_ok())
            }
            MixerInput::Committed(epoch, transaction) => {
                // Its indexes are those of that epoch's roster.
                if let Some(tip) = self.environment.replica.get_tip()
                    && tip.network.get_config().epoch == epoch
                {
                    if let Some(mixing) = tip.ledger.get_mixing() {
                        self.environment.get_audit_cache().add_transaction(mixing, &transaction);
                    }
                    self.find_evidence(&tip, transaction);
                }
                return;
            }
        };
        if !is_queued {
            self.environment.peers.send_response(peer, id, None);
        }
    }

    fn find_evidence(&self, tip: &Tip, transaction: Arc<Transaction>) {
        let environment = &self.environment;
        // The server that complained holds the evidence.
        if let Some(dealer) = find_accused_dealer(&transaction) {
            environment.replica.evidence.add_fault(&tip.network, dealer, ProofKind::Dealing);
        }
        let Transaction::Slice(certificate) = &*transaction else { return };
        let (batch, statement) = (certificate.result.get_batch(), &certificate.result.statement);
        let is_settled = |&(id, index, _): &(BatchId, u32, _), _: &mut _| {
            id < batch || (id, index) == (batch, statement.context.index)
        };
        let key_number = statement.context.batch.key_number;
        let key = tip.ledger.get_mixing().and_then(|mixing| mixing.keys.find_key(key_number));
        for (_, claim) in environment.combinations.lock().extract_if(.., is_settled) {
            if let Some(key) = key.filter(|_| claim.contradicts(statement)) {
                let (key_set, certificate) = (KeySet::clone(&key.public), transaction.clone());
                let evidence = Evidence::Combination { claim, key_set, certificate };
                self.tasks.push(environment.report_evidence(&tip.network, evidence).boxed());
            }
        }
    }
}

/// Returns the steps that are to run: the next hop of the oldest closed batches, and the oldest decryptions.
fn list_due_hops(tip: &Tip, mixing: &MixingState) -> Vec<HopId> {
    let decryptable = mixing.find_decryptable_batch(&tip.network, tip.ledger.time_ms);
    let is_ready = |(id, batch): &(&BatchId, &Batch)| {
        let has_begun =
            |oldest: BatchId| id.slot == oldest.slot || batch.slot.end_ms <= tip.ledger.time_ms;
        decryptable.is_some_and(has_begun) && batch.is_shuffled(&tip.network)
    };
    let later = mixing.batches.iter().skip(1).take(DECRYPTED_AHEAD_COUNT).filter(is_ready);
    select_oldest(list_unshuffled_batches(tip, mixing))
        .chain(decryptable)
        .chain(later.map(|(id, _)| *id))
        .map(|id| mixing.batches[&id].get_next_hop(id))
        .collect()
}

/// Returns the closed batches that lack a hop, oldest first, each with its row count.
fn list_unshuffled_batches(
    tip: &Tip,
    mixing: &MixingState,
) -> impl Iterator<Item = (BatchId, usize)> {
    (mixing.batches.iter())
        .filter(|(_, batch)| batch.closing_ms.is_some() && !batch.is_shuffled(&tip.network))
        .map(|(id, batch)| (*id, batch.count_rows()))
}

/// Returns the number of the shares that decrypt the batch `id`, once it is shuffled.
fn find_share_number(tip: &Tip, mixing: &MixingState, id: BatchId) -> Option<u64> {
    let batch = mixing.batches.get(&id).filter(|batch| batch.is_shuffled(&tip.network))?;
    Some(mixing.keys.find_key(batch.key_number)?.share_number)
}

/// Each of `batches` comes with its row count.
fn select_oldest<T>(batches: impl Iterator<Item = (T, usize)>) -> impl Iterator<Item = T> {
    batches.take(MAX_SHUFFLED_BATCH_COUNT).scan(0, |total_count, (batch, row_count)| {
        *total_count += row_count;
        (*total_count <= MAX_SHUFFLED_ROW_COUNT).then_some(batch)
    })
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

#[cfg(test)]
mod tests {
    use super::*;

    /// journal/bugs/open/mixing/limits-6.md
    #[test]
    #[should_panic(expected = "12 batches")]
    fn batches_that_are_shuffled_at_once_fit_the_planned_memory() {
        // The plan leaves 1 GB for mixing, and each batch keeps at least its decoded input.
        const ROW_COUNT: usize = 82_000;
        const DECODED_ROW_SIZE: usize = qcf_mixnet::COLUMN_COUNT * 160;
        let batch_count = select_oldest((0..256).map(|index| (index, ROW_COUNT))).count();
        let size = batch_count * ROW_COUNT * DECODED_ROW_SIZE;
        assert!(size <= 1_000_000_000, "{batch_count} batches take {size} bytes");
    }

    #[test]
    fn of_256_batches_only_the_oldest_within_the_limits_are_shuffled() {
        for (row_count, expected_count) in [(14, 32), (82_000, 12), (qcf_mixnet::MAX_ROW_COUNT, 2)]
        {
            let batches = select_oldest((0..256).map(|index| (index, row_count)));
            assert!(batches.eq(0..expected_count));
        }
    }
}
