//! Writes committed blocks to the mailbox logs, publishes the tip, and takes snapshots.

use std::{collections::BTreeMap, sync::Arc};

use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use qcf_consensus::Runtime;
use qcf_protocol::{Block, NonceProof};
use tokio::sync::mpsc;

use super::disk::{Disk, LogEntry, spawn_blocking_task};
use crate::replica::{KeySource, Tip, pending::nonces::NonceReply};
use crate::{
    ledger::{Append, Executed, IndexChecksum, IndexUpdate},
    replica::watch,
};

/// The agreed time between two snapshots, and so about what a restart replays.
const SNAPSHOT_INTERVAL_MS: u64 = 10_000;
/// This many bytes in the block log start a snapshot too. Leaders choose the agreed time and the
/// size of their blocks, and neither may make the log or a restart's replay longer.
const SNAPSHOT_LOG_SIZE: u64 = 32 << 20;

/// One checkpoint and what it commits.
pub struct Commit {
    pub tip: Arc<Tip>,
    /// Empty after a state transfer, which has written the records itself.
    pub blocks: Vec<Arc<Executed>>,
    /// Those of `blocks` that are not in the block log.
    pub unsaved_blocks: Vec<Arc<Block>>,
    pub nonce_proofs: Vec<(NonceReply, NonceProof)>,
    pub index_update: IndexUpdate,
}

pub struct Committer {
    pub disk: Disk,
    pub keys: Arc<dyn KeySource>,
    pub tip: watch::Sender<Option<Arc<Tip>>>,
    pub(in crate::replica) growth: Arc<parking_lot::Mutex<crate::replica::growth::GrowthMonitor>>,
}

impl Committer {
    /// Returns only after a storage error, or once `commits` closes.
    pub async fn run(
        self,
        context: impl Runtime,
        mut commits: mpsc::Receiver<Commit>,
    ) -> anyhow::Result<()> {
        let mut snapshot: Option<BoxFuture<'static, anyhow::Result<()>>> = None;
        let mut snapshot_time_ms = 0;
        loop {
            let commit = tokio::select! {
                biased;
                Some(result) = OptionFuture::from(snapshot.as_mut()) => {
                    snapshot = result.map(|()| None)?;
                    continue;
                }
                commit = commits.recv() => commit,
            };
            let Some(Commit { tip, blocks, unsaved_blocks, nonce_proofs, index_update }) = commit
            else {
                return Ok(());
            };
            // The block log cannot replay a transfer, and retired keys wait for the snapshot after
            // a change.
            let is_urgent = blocks.last().is_none_or(|executed| executed.next_config.is_some());
            let (disk, checkpoint) = (self.disk.clone(), Box::new(tip.checkpoint.clone()));
            let IndexUpdate { entries: index_entries, checksum } = index_update;
            let write = move || {
                disk.index_log.append_entries(checkpoint.header.height, &index_entries)?;
                let entries = unsaved_blocks
                    .into_iter()
                    .map(LogEntry::Block)
                    .chain([LogEntry::Checkpoint(checkpoint)]);
                entries.into_iter().try_for_each(|entry| disk.append_entry(&entry))?;
                Ok(append_records(&disk, &blocks)?)
            };
            spawn_blocking_task(&context, write).await?;
            self.tip.send_replace(Some(tip.clone()));
            for (reply, proof) in nonce_proofs {
                let _ = reply.send((tip.clone(), proof));
            }
            self.growth.lock().record_ledger(&tip.ledger);
            if is_urgent {
                OptionFuture::from(snapshot.take()).await.transpose()?;
                self.start_snapshot(&context, tip.clone(), checksum).await?;
                // After the snapshot, so that no restart finds an epoch that its intact data has
                // not reached.
                if tip.network.get_config().epoch > 0 {
                    let keys = self.keys.clone();
                    spawn_blocking_task(&context, move || keys.save_transitions(&tip.network))
                        .await?;
                }
            } else if snapshot.is_none()
                && (tip.ledger.time_ms >= snapshot_time_ms + SNAPSHOT_INTERVAL_MS
                    || self.disk.get_recent_log_size() >= SNAPSHOT_LOG_SIZE)
            {
                snapshot_time_ms = tip.ledger.time_ms;
                snapshot = Some(self.start_snapshot(&context, tip, checksum));
            }
        }
    }

    fn start_snapshot(
        &self,
        context: &impl Runtime,
        tip: Arc<Tip>,
        index_checksum: IndexChecksum,
    ) -> BoxFuture<'static, anyhow::Result<()>> {
        let (disk, keys) = (self.disk.clone(), self.keys.clone());
        let save = move || {
            disk.save_snapshot(&tip, index_checksum)?;
            keys.erase_retired_keys(&tip.network.get_config().roster)
        };
        spawn_blocking_task(context, save).boxed()
    }
}

/// Appends once to each log.
fn append_records(disk: &Disk, blocks: &[Arc<Executed>]) -> qcf_store::Result<()> {
    let mut appends = BTreeMap::new();
    for Append { log, record, position, .. } in blocks.iter().flat_map(|it| it.list_appends()) {
        appends.entry(log).or_insert_with(|| (position, Vec::new())).1.push(record);
    }
    appends.iter().try_for_each(|(log, (position, records))| {
        disk.store.append(log.period, log.mailbox, *position, records)
    })
}

#[cfg(test)]
mod tests {
    use std::{fs, time::Duration};

    use commonware_runtime::{Clock, Runner, Spawner, Supervisor, deterministic};
    use qcf_ceremony::KeyDirectory;
    use qcf_protocol::constants::MAX_BLOCK_RECORD_COUNT;

    use super::*;
    use crate::replica::testing::Fixture;

    /// The agreed time grows by 1 ms with each of 40 blocks of 2.7 MB.
    #[test]
    fn the_block_log_is_bounded_while_the_agreed_time_stands_still() {
        let (directory, mut fixture) = (tempfile::tempdir().unwrap(), Fixture::new(4));
        let (disk, _) = Disk::open(directory.path(), fixture.test.network.clone()).unwrap();
        let keys = Arc::new(KeyDirectory::create(&directory.path().join("keys")).unwrap());
        let committer =
            Committer { disk, keys, tip: watch::channel(None).0, growth: Arc::default() };
        let submissions = fixture.create_submissions(MAX_BLOCK_RECORD_COUNT);
        deterministic::Runner::default().start(|context| async move {
            let (commits, receiver) = mpsc::channel(1);
            let task = context.child("committer").spawn(|context| committer.run(context, receiver));
            for executed in fixture.build_branch(40) {
                let mut large_block = Block::clone(&executed.block);
                large_block.body.submissions = submissions.clone();
                let tip = Arc::new(Tip {
                    network: fixture.epoch.network.clone(),
                    checkpoint: fixture.test.certify(executed.block.header.clone()),
                    membership: None,
                    ledger: executed.ledger.clone(),
                    upload_slots: Default::default(),
                });
                let (blocks, unsaved_blocks) = (vec![executed], vec![Arc::new(large_block)]);
                let (nonce_proofs, index_update) = Default::default();
                let commit = Commit { tip, blocks, unsaved_blocks, nonce_proofs, index_update };
                commits.send(commit).await.unwrap();
                context.sleep(Duration::from_millis(100)).await;
                let segments = fs::read_dir(directory.path().join("blocks")).unwrap();
                let size: u64 =
                    segments.map(|entry| entry.unwrap().metadata().unwrap().len()).sum();
                assert!(size < 2 * SNAPSHOT_LOG_SIZE, "the block log has {size} bytes");
            }
            drop(commits);
            task.await.unwrap().unwrap();
        });
    }
}
