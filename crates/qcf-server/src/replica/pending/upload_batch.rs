//! The uploads whose releases fall into one interval share their nonces and their reads of the queue, so the
//! event loop's work for them does not grow with their number.
//!
//! The batch of an upload follows from its `release_ms` alone. See journal/decisions/upload-costs.md.

use std::{collections::BTreeMap, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared},
};
use qcf_protocol::{Nonce, Rejection};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep},
};

use super::mempool::{Mempool, QueueKind};
use crate::replica::{ReplicaHandle, handle::Command, time::to_ms};

/// A note loses up to this much of its hold, which is 2 s or more.
const BATCH_INTERVAL_MS: u64 = 50;

type Verdict = BoxFuture<'static, Result<(), Rejection>>;
/// The verdict and the submission guard of a batch.
type WeakBatch = (WeakShared<Verdict>, mpsc::WeakSender<()>);

#[derive(Default)]
pub struct UploadBatches {
    /// By their start on the clock of uploads. A batch ends with its last member.
    batches: parking_lot::Mutex<BTreeMap<u64, WeakBatch>>,
    /// Only one batch polls the queue. The envelopes that it waits for hold up the later batches too.
    poll_lock: tokio::sync::Mutex<()>,
}

pub(super) struct BatchMember {
    /// When every member submits its envelopes, and first polls `verdict`.
    pub start: Instant,
    /// `Ok` means that the batch's uploads are settled.
    pub verdict: Shared<Verdict>,
    /// The batch reads the queue once every member has dropped its guard.
    pub submission_guard: mpsc::Sender<()>,
}

/// The submissions of this server's clients that wait for a block, at one instant of the event loop.
pub struct EnvelopeQueueState {
    now_ms: u64,
    committed_height: u64,
    oldest_arrival_ms: Option<u64>,
    has_capacity: bool,
    saturation_count: u64,
}

impl EnvelopeQueueState {
    pub fn new(mempool: &Mempool, committed_height: u64, now_ms: u64) -> Self {
        let submissions =
            mempool.list_own_entries(0).filter(|it| it.candidate.payload.has_envelopes());
        let oldest_arrival_ms = submissions.map(|entry| entry.arrival_ms).min();
        let has_capacity = mempool.has_capacity(None, QueueKind::ENVELOPES);
        let saturation_count = mempool.get_envelope_saturation_count();
        Self { now_ms, committed_height, oldest_arrival_ms, has_capacity, saturation_count }
    }

    /// Returns whether the queue was never full from `earlier` until `self`. A count of refusals would
    /// change for a note and not for padding.
    pub(super) fn has_kept_capacity_since(&self, earlier: &Self) -> bool {
        earlier.has_capacity
            && self.has_capacity
            && self.saturation_count == earlier.saturation_count
    }
}

impl ReplicaHandle {
    pub(super) fn join_batch(&self, release_ms: u64) -> BatchMember {
        let start_ms = release_ms.next_multiple_of(BATCH_INTERVAL_MS);
        let start = self.clock_origin + Duration::from_millis(start_ms);
        let now_ms = to_ms(self.clock_origin.elapsed());
        let mut batches = self.upload_batches.batches.lock();
        batches.extract_if(..now_ms, |_, _| true).for_each(drop);
        let find_batch = || {
            let (verdict, guard) = batches.get(&start_ms)?;
            verdict.upgrade().zip(guard.upgrade())
        };
        let (verdict, submission_guard) = find_batch().unwrap_or_else(|| {
            let (guard, guards) = mpsc::channel(1);
            let verdict = self.clone().settle_batch(guards).boxed().shared();
            batches.extend(verdict.downgrade().map(|it| (start_ms, (it, guard.downgrade()))));
            (verdict, guard)
        });
        BatchMember { start, verdict, submission_guard }
    }

    /// Returns once two blocks in a row have taken a nonce of this server, and the tip has every submission that
    /// its clients had queued when `guards` closed. Honest leaders take those sooner than the nonces. Leaders
    /// that omit one delay all uploads that wait here, whichever of them has held it.
    async fn settle_batch(self, mut guards: mpsc::Receiver<()>) -> Result<(), Rejection> {
        let first_commit = self.commit_nonce(Nonce(rand::random()));
        // A full queue may refuse one member, and have capacity again once another's proofs are verified.
        let earlier_queue = self.read_envelope_queue().await?;
        guards.recv().await;
        let later_queue = self.read_envelope_queue().await?;
        if !later_queue.has_kept_capacity_since(&earlier_queue) {
            return Err(Rejection::Overloaded);
        }
        let start_ms = later_queue.now_ms;
        first_commit.await?;
        self.send_command(Command::RepeatEnvelopes(start_ms))?;
        self.commit_nonce(Nonce(rand::random())).await?;
        let is_drained = |queue: &EnvelopeQueueState| {
            queue.oldest_arrival_ms.is_none_or(|arrival_ms| arrival_ms > start_ms)
        };
        let mut queue = self.read_envelope_queue().await?;
        if !is_drained(&queue) {
            let _poll_guard = self.upload_batches.poll_lock.lock().await;
            queue = self.read_envelope_queue().await?;
            while !is_drained(&queue) {
                sleep(self.get_round_trip()).await;
                queue = self.read_envelope_queue().await?;
            }
        }
        self.wait_for_tip(|tip| tip.ledger.height >= queue.committed_height).await.map(drop)
    }

    async fn read_envelope_queue(&self) -> Result<EnvelopeQueueState, Rejection> {
        let (reply, receiver) = oneshot::channel();
        self.send_command(Command::ReadEnvelopeQueue(reply))?;
        receiver.await.map_err(|_| Rejection::Overloaded)
    }
}
