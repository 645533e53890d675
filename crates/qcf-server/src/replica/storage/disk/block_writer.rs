//! Syncs the blocks that this server is about to vote for.
//!
//! A vote waits for this, so it has a thread of its own: no work in the runtime's pool of blocking
//! threads can queue ahead of it. That thread lasts as long as the replica.

use std::sync::Arc;

use parking_lot::Mutex;
use qcf_consensus::Runtime;
use qcf_protocol::Block;
use tokio::sync::{mpsc, oneshot};

use super::{Disk, LogEntry, STALL_TIMEOUT_MS};
use crate::replica::time::{Time, to_unix_ms};

/// One block arrives in each view, so this is about 5 s of them.
const QUEUE_CAPACITY: usize = 32;
/// Several syncs precede each vote, so at the default round trip, longer ones soon fail views.
const SLOW_WRITE_MS: u64 = 100;
/// The shortest time between two log lines about slow writes.
const SLOW_WRITE_LOG_INTERVAL_MS: u64 = 1000;

/// A block, unless the job is a probe, and what follows its sync.
type Job = (Option<Arc<Block>>, Box<dyn FnOnce() + Send>);

pub struct BlockWriter {
    jobs: mpsc::Sender<Job>,
    /// When the running write began.
    write_start_ms: Arc<Mutex<Option<u64>>>,
}

impl BlockWriter {
    /// Also returns the result of the thread, which ends with the first storage error.
    pub fn start<E: Runtime>(
        context: &E,
        disk: Disk,
    ) -> (Self, impl Future<Output = anyhow::Result<()>> + Send + use<E>) {
        let (jobs, mut receiver) = mpsc::channel::<Job>(QUEUE_CAPACITY);
        let write_start_ms = Arc::<Mutex<Option<u64>>>::default();
        let writer = Self { jobs, write_start_ms: write_start_ms.clone() };
        let task = context.child("block_log").dedicated().spawn(|context| async move {
            let (mut batch, mut next_log_ms) = (Vec::new(), 0);
            // With a sync for each, a slow disk would always be busy with the blocks of past views.
            while receiver.recv_many(&mut batch, QUEUE_CAPACITY).await > 0 {
                let start_ms = to_unix_ms(context.current());
                *write_start_ms.lock() = Some(start_ms);
                for block in batch.iter().flat_map(|(block, _)| block) {
                    disk.append_entry(&LogEntry::Block(block.clone()))?;
                }
                disk.block_log.sync()?;
                *write_start_ms.lock() = None;
                let duration_ms = to_unix_ms(context.current()).saturating_sub(start_ms);
                disk.status.lock().block_sync_ms = duration_ms;
                if duration_ms >= SLOW_WRITE_MS && start_ms >= next_log_ms {
                    next_log_ms = start_ms + SLOW_WRITE_LOG_INTERVAL_MS;
                    tracing::info!(duration_ms, "a sync of the block log was slow");
                }
                batch.drain(..).for_each(|(_, on_saved)| on_saved());
            }
            anyhow::Ok(())
        });
        (writer, async { task.await? })
    }

    pub fn is_stalled(&self, time: &Time) -> bool {
        self.write_start_ms.lock().is_some_and(|start_ms| time.now_ms > start_ms + STALL_TIMEOUT_MS)
    }

    /// Syncs what the committer has appended to the block log, so that [`Self::is_stalled`] applies
    /// without a vote.
    pub fn probe_disk(&self) {
        let _ = self.jobs.try_send((None, Box::new(|| ())));
    }

    /// Calls `on_saved` once `block` would survive a power loss. Drops it, and yields `None`, if the
    /// queue is full or the thread has ended.
    pub fn save_block<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        block: Arc<Block>,
        on_saved: F,
    ) -> impl Future<Output = Option<T>> + Send + use<T, F> {
        let (reply, receiver) = oneshot::channel();
        let _ = self.jobs.try_send((Some(block), Box::new(move || _ = reply.send(on_saved()))));
        async { receiver.await.ok() }
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Barrier, thread, time::Duration};

    use commonware_runtime::{Runner, tokio as runtime};
    use futures::future::{join_all, try_join_all};
    use qcf_protocol::{Body, testing::TestNetwork};
    use qcf_store::fault_injection::FaultyDisk;

    use super::*;
    use crate::{
        ledger::Executor,
        replica::storage::disk::{Recovered, spawn_blocking_task},
    };

    /// The runtime has two blocking threads.
    fn run_writer(test: impl AsyncFnOnce(runtime::Context, BlockWriter, Arc<Block>, FaultyDisk)) {
        let (directory, network) =
            (tempfile::tempdir().unwrap(), TestNetwork::new(4, 2, 1).network);
        let device = FaultyDisk::attach(&directory);
        let (disk, Recovered { ledger, .. }) =
            Disk::open(&directory.path().join("data"), network.clone()).unwrap();
        let executor = Executor::new(&network, &ledger, 1, ledger.time_ms + 1).unwrap();
        let block = executor.build_block(Body::default()).unwrap().block;
        let config = runtime::Config::new()
            .with_storage_directory(directory.path().join("votes"))
            .with_max_blocking_threads(2);
        runtime::Runner::new(config).start(|context| async move {
            let (writer, _) = BlockWriter::start(&context, disk);
            test(context, writer, block, device).await
        });
    }

    #[test]
    fn a_block_is_synced_while_reads_occupy_every_blocking_thread() {
        run_writer(async |context, writer, block, _| {
            let barrier = Arc::new(Barrier::new(3));
            let start_read = |barrier: Arc<Barrier>| {
                spawn_blocking_task(&context, move || Ok([barrier.wait(), barrier.wait()]))
            };
            let reads = [start_read(barrier.clone()), start_read(barrier.clone())];
            barrier.wait();
            let save = writer.save_block(block, || ());
            let result = tokio::time::timeout(Duration::from_secs(20), save).await;
            barrier.wait();
            try_join_all(reads).await.unwrap();
            result.expect("the sync waited for a read").unwrap();
        });
    }

    #[test]
    fn a_stalled_writer_holds_one_thread_and_a_bounded_queue_that_shares_one_sync() {
        run_writer(async |_, writer, block, device| {
            let barrier = Arc::new(Barrier::new(2));
            let stall_barrier = barrier.clone();
            let stall = move || ([(); 2].map(|()| stall_barrier.wait()), thread::current().id());
            let stalled_save = writer.save_block(block.clone(), stall);
            barrier.wait();
            let sync_count = device.get_counters().sync_count;
            let start_save = |_| writer.save_block(block.clone(), || thread::current().id());
            let saves = Vec::from_iter((0..100).map(start_save));
            barrier.wait();
            let (_, thread_id) = stalled_save.await.unwrap();
            let thread_ids = Vec::from_iter(join_all(saves).await.into_iter().flatten());
            assert_eq!(thread_ids, [thread_id; QUEUE_CAPACITY]);
            assert_eq!(device.get_counters().sync_count, sync_count + 1);
        });
    }
}
