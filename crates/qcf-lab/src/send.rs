//! Sends without a profile, by the client's own calls. The senders of a batch share its manifest.

use std::{
    collections::BTreeMap,
    num::NonZero,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use qcf_client::{
    blocking::run_blocking,
    core::{
        Core, FreshCheckpoint, Operation, Outcome, Refusal, SubmissionPlan, SubmissionShape,
        WorkPool,
    },
};
use qcf_crypto::work::Work;
use qcf_protocol::{
    Inclusion, LogId, Record, SavedProof, SlotSettings,
    mixing::{BatchId, Manifest, ManifestMatch, SentSubmission, get_threshold},
};
use tokio::{
    sync::{OnceCell, Semaphore},
    time::{Instant, sleep, timeout_at},
};

use crate::trace::FREE_RECORD_DIFFICULTY;

/// A real sender brings her own cores. Byzantine servers get the work of many.
pub const FREE_SETTINGS: SlotSettings =
    SlotSettings { record_difficulty: FREE_RECORD_DIFFICULTY, ..SlotSettings::LOCAL };
pub const FREE_WORK: Work = Work([0, 1, 2, 3]);
/// The resolution of the time at which a batch is seen to be finished.
const MANIFEST_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A batch is asked for once in as many intervals as it is from the head of the queue, up to this many.
const MAX_POLL_INTERVAL_COUNT: usize = 20;
/// Each sender without an acceptance asks by herself.
const RESOLUTION_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MIN_DELIVERY_TIMEOUT: Duration = Duration::from_secs(20);
/// A hop of a small batch takes 10 round trips, and the turn of a faulty author up to 30.
const DELIVERY_ROUND_TRIPS_PER_HOP: u32 = 60;
/// A whole batch searches its manifest at once, and must leave cores for the other operations.
const CORES_PER_SEARCH: usize = 4;

/// An envelope that may have left its sender.
pub struct PendingSend {
    envelope: SentSubmission,
    slot_end: Instant,
    /// `None` until the envelope is accepted.
    batch: Option<Arc<SharedBatch>>,
}

/// Submits envelopes and learns their outcomes.
pub struct Sender {
    core: Core,
    batches: Mutex<BTreeMap<BatchId, Weak<SharedBatch>>>,
    /// When the latest manifest was verified.
    progress_time: Mutex<Instant>,
    search_permits: Semaphore,
}

pub enum Delivery {
    /// With the time at which its manifest was verified.
    Saved(Box<SavedProof>, Instant),
    /// The manifests of its slot lack the record.
    Absent,
}

#[derive(Default)]
struct SharedBatch {
    /// With the time of its verification. `None` if the servers have deleted it.
    manifest: OnceCell<Option<(Arc<Manifest>, Instant)>>,
    has_receipt: AtomicBool,
}

/// Returns how long after its slot's end a batch of a few rows may take, with f faulty servers.
pub fn compute_delivery_timeout(server_count: usize, round_trip: Duration) -> Duration {
    let hop_count = get_threshold(server_count) as u32;
    MIN_DELIVERY_TIMEOUT + round_trip * DELIVERY_ROUND_TRIPS_PER_HOP * hop_count
}

/// Gets the terms and does the work. An error names no server, so that reports can count equal ones.
pub async fn plan_send(operation: &Operation) -> Result<SubmissionPlan> {
    let (shape, pool) = (SubmissionShape::SINGLE, &mut WorkPool::default());
    let plan = operation.plan_submission(shape, u64::MAX, pool, |_| Duration::ZERO, drop).await;
    plan.map_err(|refusal| match refusal {
        Refusal::NeverSent(error) => anyhow!("no server gave {}", error.subject),
        _ => anyhow!(refusal).context("no slot was open for long enough, or had a key"),
    })
}

impl PendingSend {
    pub fn seal(plan: SubmissionPlan, record: (LogId, Record)) -> Self {
        let (checkpoint, envelope) = plan.seal(vec![record]);
        Self::new(&checkpoint, envelope)
    }

    pub fn new(checkpoint: &FreshCheckpoint, envelope: SentSubmission) -> Self {
        Self {
            slot_end: checkpoint.to_instant(envelope.get_first_slot().end_ms),
            envelope,
            batch: None,
        }
    }

    pub fn is_accepted(&self) -> bool {
        self.batch.is_some()
    }

    /// Returns an agreed time that has passed.
    fn estimate_time_ms(&self) -> u64 {
        let now = Instant::now();
        (self.envelope.get_first_slot().end_ms + (now - self.slot_end).as_millis() as u64)
            .saturating_sub((self.slot_end - now).as_millis() as u64)
    }
}

impl Sender {
    pub fn new(core: Core) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let search_permits = Semaphore::new(core_count.div_ceil(CORES_PER_SEARCH));
        Self {
            core,
            batches: Mutex::default(),
            progress_time: Instant::now().into(),
            search_permits,
        }
    }

    pub fn get_core(&self) -> &Core {
        &self.core
    }

    /// Returns [`compute_delivery_timeout`] for this sender's network.
    pub fn get_delivery_timeout(&self) -> Duration {
        let server_count = self.core.get_network().get_config().roster.members.len();
        compute_delivery_timeout(server_count, self.core.get_timing().round_trip)
    }

    /// Repeats the envelope until it is accepted or its slot ends. Fails only if no byte of it was sent.
    pub async fn submit_envelope(
        &self,
        operation: &Operation,
        send: &mut PendingSend,
    ) -> Result<()> {
        match operation.submit_envelopes(&send.envelope, send.slot_end).await {
            Ok(accepted) => {
                let query = accepted.get_manifest_query(0);
                let id = BatchId { slot: query.slot.number, index: query.first_index };
                send.batch = Some(self.share_batch(id));
                send.envelope = accepted;
                Ok(())
            }
            Err(error) if error.was_sent => Ok(()),
            Err(error) => Err(error).context("the envelope was not sent"),
        }
    }

    /// Like [`Self::wait_for_delivery`], but fails once the slot has ended and no batch has finished for
    /// `timeout`. Batches finish in order, so the wait behind earlier ones is latency and not a stall.
    pub async fn wait_during_progress(
        &self,
        send: &PendingSend,
        timeout: Duration,
    ) -> Result<Delivery> {
        let (start, mut delivery) =
            (send.slot_end.max(Instant::now()), std::pin::pin!(self.wait_for_delivery(send)));
        loop {
            let deadline = start.max(*self.progress_time.lock()) + timeout;
            ensure!(Instant::now() < deadline, "no batch finished in time");
            if let Ok(result) = timeout_at(deadline, &mut delivery).await {
                return result;
            }
        }
    }

    /// Waits until the batch of `send` is finished, however long that takes.
    pub async fn wait_for_delivery(&self, send: &PendingSend) -> Result<Delivery> {
        // Boxed, because a whole slot's sends wait in this function at once.
        let Some(batch) = &send.batch else { return Box::pin(self.resolve_envelope(send)).await };
        let manifest = batch.manifest.get_or_init(|| Box::pin(self.download_manifest(send))).await;
        let (manifest, time) = manifest.clone().context("the servers have deleted the manifest")?;
        let _permit = self.search_permits.acquire().await?;
        let is_first = !batch.has_receipt.swap(true, Ordering::Relaxed);
        let (envelope, network) = (send.envelope.clone(), self.core.get_network());
        run_blocking(move || {
            let mut proof = match envelope.search_manifest(0, &manifest) {
                ManifestMatch::Saved(proof) => proof,
                ManifestMatch::Absent => return Ok(Delivery::Absent),
                ManifestMatch::Ambiguous | ManifestMatch::Uncertain => {
                    bail!("another record may have the fingerprint")
                }
            };
            // The opened envelope matters only to a third party, and costs a pairing to verify.
            if let (false, Inclusion::Manifest(inclusion)) = (is_first, &mut proof.inclusion) {
                inclusion.envelope = None;
            }
            let checkpoint = manifest.get_view().get_checkpoint().clone();
            proof.clone().verify_under(&network, checkpoint).context("the receipt is invalid")?;
            Ok(Delivery::Saved(proof, time))
        })
        .await
    }

    fn share_batch(&self, id: BatchId) -> Arc<SharedBatch> {
        let mut batches = self.batches.lock();
        batches.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let batch = Arc::default();
            batches.retain(|_, other| other.strong_count() > 0);
            batches.insert(id, Arc::downgrade(&batch));
            batch
        })
    }

    async fn download_manifest(&self, send: &PendingSend) -> Option<(Arc<Manifest>, Instant)> {
        let (query, progress) = (send.envelope.get_manifest_query(0), Mutex::default());
        loop {
            let operation = self.core.start_operation();
            match operation.download_manifest(&query, send.estimate_time_ms(), &progress).await {
                Ok(Ok(manifest)) => {
                    *self.progress_time.lock() = Instant::now();
                    return Some((Arc::new(manifest), Instant::now()));
                }
                Ok(Err(Outcome::Unresolvable)) => return None,
                _ => drop(operation),
            }
            let id = BatchId { slot: query.slot.number, index: query.first_index };
            for interval_count in 1..=MAX_POLL_INTERVAL_COUNT {
                sleep(MANIFEST_POLL_INTERVAL).await;
                if interval_count > self.count_unfinished_before(id) {
                    break;
                }
            }
        }
    }

    /// Counts the batches between the last finished one and `id`.
    fn count_unfinished_before(&self, id: BatchId) -> usize {
        let batches = self.batches.lock();
        let earlier = batches.range(..id).rev().map_while(|(_, batch)| batch.upgrade());
        earlier
            .take(MAX_POLL_INTERVAL_COUNT)
            .take_while(|batch| !batch.manifest.initialized())
            .count()
    }

    async fn resolve_envelope(&self, send: &PendingSend) -> Result<Delivery> {
        let progress = Mutex::default();
        loop {
            let time_ms = send.estimate_time_ms();
            match self
                .core
                .resolve_submission(&send.envelope, time_ms, &progress, ())
                .await
                .outcomes
                .remove(0)
            {
                Outcome::Saved(receipt) => {
                    return Ok(Delivery::Saved(receipt.get_proof().clone().into(), Instant::now()));
                }
                Outcome::Refused(_) => return Ok(Delivery::Absent),
                Outcome::Unknown(_) => sleep(RESOLUTION_POLL_INTERVAL).await,
                Outcome::Unresolvable => bail!("the network gives no receipt"),
            }
        }
    }
}
