//! Syncs the blocks that this server is about to vote for.
//!
//! A vote waits for this, so it has a thread of its own: no work in the runtime's pool of blocking
//! threads can queue ahead of it. That thread lasts as long as the replica.

use std::sync::Arc;

use anyhow::Context;
use qcf_consensus::Runtime;
use qcf_protocol::Block;
use tokio::sync::{mpsc, oneshot};

use super::{Disk, LogEntry};

/// One block arrives in each view, so the views of all but the last have ended.
const QUEUE_CAPACITY: usize = 8;

type Job = Box<dyn FnOnce(&Disk) + Send>;

pub struct BlockWriter(mpsc::Sender<Job>);

impl BlockWriter {
    pub fn start(context: &impl Runtime, disk: Disk) -> Self {
        let (sender, mut jobs) = mpsc::channel::<Job>(QUEUE_CAPACITY);
        context.child("block_log").dedicated().spawn(|_| async move {
            while let Some(job) = jobs.recv().await {
                job(&disk);
            }
        });
        Self(sender)
    }

    pub fn is_stalled(&self) -> bool {
        self.0.capacity() == 0
    }

    /// Calls `on_saved` once `block` would survive a power loss. Returns `None`, and drops
    /// `on_saved`, while the writer [is stalled](Self::is_stalled).
    pub fn save_block<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        block: Arc<Block>,
        on_saved: F,
    ) -> Option<impl Future<Output = anyhow::Result<T>> + Send + use<T, F>> {
        let (reply, receiver) = oneshot::channel();
        let save = move |disk: &Disk| {
            let result = disk.append_entry(&LogEntry::Block(block));
            let _ = reply.send(result.and_then(|()| disk.block_log.sync()).map(|()| on_saved()));
        };
        self.0.try_send(Box::new(save)).ok()?;
        Some(async { Ok(receiver.await.context("the block writer has stopped")??) })
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Barrier, thread, time::Duration};

    use commonware_runtime::{Runner, tokio as runtime};
    use futures::future::try_join_all;
    use qcf_protocol::{Body, testing::TestNetwork};

    use super::*;
    use crate::{
        ledger::Executor,
        replica::disk::{Recovered, spawn_blocking_task},
    };

    /// The runtime has two blocking threads.
    fn run_writer(test: impl AsyncFnOnce(runtime::Context, BlockWriter, Arc<Block>)) {
        let (directory, network) =
            (tempfile::tempdir().unwrap(), TestNetwork::new(4, 2, 1).network);
        let (disk, Recovered { ledger, .. }) =
            Disk::open(&directory.path().join("data"), network.clone()).unwrap();
        let executor = Executor::new(&network, &ledger, 1, ledger.time_ms + 1).unwrap();
        let block = executor.build_block(Body::default()).unwrap().block;
        let config = runtime::Config::new()
            .with_storage_directory(directory.path().join("votes"))
            .with_max_blocking_threads(2);
        runtime::Runner::new(config).start(|context| async move {
            let writer = BlockWriter::start(&context, disk);
            test(context, writer, block).await
        });
    }

    #[test]
    fn a_block_is_synced_while_reads_occupy_every_blocking_thread() {
        run_writer(async |context, writer, block| {
            let barrier = Arc::new(Barrier::new(3));
            let start_read = |barrier: Arc<Barrier>| {
                spawn_blocking_task(&context, move || Ok([barrier.wait(), barrier.wait()]))
            };
            let reads = [start_read(barrier.clone()), start_read(barrier.clone())];
            barrier.wait();
            let save = writer.save_block(block, || ()).unwrap();
            let result = tokio::time::timeout(Duration::from_secs(20), save).await;
            barrier.wait();
            try_join_all(reads).await.unwrap();
            result.expect("the sync waited for a read").unwrap();
        });
    }

    #[test]
    fn a_stalled_writer_holds_one_thread_and_a_bounded_queue() {
        run_writer(async |_, writer, block| {
            let barrier = Arc::new(Barrier::new(2));
            let stall_barrier = barrier.clone();
            let stall = move || ([(); 2].map(|()| stall_barrier.wait()), thread::current().id());
            let stalled_save = writer.save_block(block.clone(), stall).unwrap();
            barrier.wait();
            let start_save = |_| writer.save_block(block.clone(), || thread::current().id());
            let saves = Vec::from_iter((0..100).filter_map(start_save));
            let was_stalled = writer.is_stalled();
            barrier.wait();
            let (_, thread_id) = stalled_save.await.unwrap();
            assert_eq!(try_join_all(saves).await.unwrap(), [thread_id; QUEUE_CAPACITY]);
            assert!(was_stalled && !writer.is_stalled());
        });
    }
}
