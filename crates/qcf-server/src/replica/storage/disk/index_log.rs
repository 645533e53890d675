//! The replay index on disk: each commit appends its entries, and each snapshot syncs them.
//!
//! A start trusts the entries only if they add up to the checksum in its snapshot. So whatever
//! happens to these files, the index is either exact or built again from the mailbox logs.

use std::{
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use qcf_protocol::codec::encode;
use qcf_store::{BlockLog, Result};

use crate::ledger::{IndexChecksum, IndexEntry, RecordIndex};

/// 115 kB, for which the checksum of a frame still locates a flipped bit reliably.
const MAX_BATCH_ENTRY_COUNT: usize = 4096;
/// A segment ends at the first of these limits. An hour at 500 records a second fills 12.
const SEGMENT_SIZE: u64 = 4 << 20;
const SEGMENT_DURATION_MS: u64 = 600_000;

/// The height of a commit, and some of its entries.
type Batch = (u64, Vec<IndexEntry>);

pub struct IndexLog {
    /// Each batch is labeled with its latest expiry.
    log: BlockLog,
    /// What the log held when it was opened, until [`Self::take_index`] or [`Self::clear`].
    stored_batches: Vec<Vec<u8>>,
    is_discarded: bool,
    /// The agreed time at which the active segment began, or of this run's first snapshot.
    segment_start_ms: AtomicU64,
}

impl IndexLog {
    pub fn open(directory: &Path) -> Result<Self> {
        let (log, stored_batches) = BlockLog::open(directory)?;
        Ok(Self { log, stored_batches, is_discarded: false, segment_start_ms: u64::MAX.into() })
    }

    /// Returns the index after the block of `height` and `time_ms`, if it has `expected_checksum`.
    /// `cutoff_ms` is the expiry cutoff at `time_ms`.
    pub fn take_index(
        &mut self,
        height: u64,
        time_ms: u64,
        cutoff_ms: u64,
        expected_checksum: IndexChecksum,
    ) -> Option<RecordIndex> {
        let batches = std::mem::take(&mut self.stored_batches).into_iter();
        let batches = batches.filter_map(|bytes| borsh::from_slice::<Batch>(&bytes).ok());
        // The blocks of later batches are executed again, which their own entries would prevent.
        let batches = batches.filter(|(batch_height, _)| *batch_height <= height);
        let entries: Vec<_> = batches.flat_map(|(_, entries)| entries).collect();
        let index = RecordIndex::restore(&entries, cutoff_ms);
        if index.compute_checksum() == expected_checksum {
            return Some(index);
        }
        drop(index);
        // Release 0.2 had no cutoff.
        self.is_discarded =
            RecordIndex::restore(&entries, time_ms).compute_checksum() != expected_checksum;
        if self.is_discarded {
            tracing::error!("the replay index is damaged or incomplete; check the disk");
        }
        None
    }

    /// Returns whether [`Self::take_index`] has found damage.
    pub fn is_discarded(&self) -> bool {
        self.is_discarded
    }

    pub fn clear(&mut self) -> Result<()> {
        self.stored_batches = Vec::new();
        self.log.prune(u64::MAX)
    }

    /// The entries are durable after the next [`Self::sync`].
    pub fn append_entries(&self, height: u64, entries: &[IndexEntry]) -> Result<()> {
        entries.chunks(MAX_BATCH_ENTRY_COUNT).try_for_each(|entries| {
            let last_expiry_s = entries.iter().map(|entry| entry.expiry_s).max().unwrap_or(0);
            self.log.append(last_expiry_s.into(), &encode(&(height, entries)))
        })
    }

    pub fn sync(&self) -> Result<()> {
        self.log.sync()
    }

    /// `time_ms` is that of a durable snapshot.
    pub fn remove_expired(&self, time_ms: u64) -> Result<()> {
        let age_ms = time_ms.saturating_sub(self.segment_start_ms.fetch_min(time_ms, Relaxed));
        if self.log.get_active_size() < SEGMENT_SIZE && age_ms < SEGMENT_DURATION_MS {
            return Ok(());
        }
        self.segment_start_ms.store(time_ms, Relaxed);
        self.log.prune(time_ms.saturating_sub(1) / 1000)
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, fs};

    use qcf_store::fault_injection::{FaultyDisk, PowerLoss};
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const BLOCK_INTERVAL_MS: u64 = 100_000;

    /// Each round commits blocks, takes a snapshot, commits more, and loses power. The next round
    /// resumes at that snapshot, and so repeats blocks.
    #[test]
    fn the_index_of_the_last_snapshot_is_exact_after_each_power_loss() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut create_record = |height: u64| {
            let expiry_s = (height + rng.random_range(0..36)) * BLOCK_INTERVAL_MS / 1000;
            (rng.random(), expiry_s as u32, rng.random_range(0..1 << 37))
        };
        let blocks: BTreeMap<u64, _> =
            (1..=210).map(|height| (height, [height; 20].map(&mut create_record))).collect();
        let mut directory = tempfile::tempdir().unwrap();
        let mut checksum = 0;
        for snapshot_height in (0..200).step_by(5) {
            let disk = FaultyDisk::attach(&directory);
            let mut log = IndexLog::open(directory.path()).unwrap();
            let time_ms = snapshot_height * BLOCK_INTERVAL_MS;
            let mut index = log.take_index(snapshot_height, time_ms, time_ms, checksum).unwrap();
            for (&height, records) in &blocks {
                for &(key, expiry_s, position) in records {
                    let is_held =
                        height <= snapshot_height && u64::from(expiry_s) * 1000 >= time_ms;
                    assert_eq!(index.get_position(&key, expiry_s), is_held.then_some(position));
                }
            }
            log.segment_start_ms = 0.into();
            for (&height, records) in blocks.range(snapshot_height + 1..snapshot_height + 9) {
                records
                    .iter()
                    .for_each(|&(key, expiry_s, position)| index.insert(key, expiry_s, position));
                index.remove_expired(height * BLOCK_INTERVAL_MS);
                let update = index.take_update();
                log.append_entries(height, &update.entries).unwrap();
                if height == snapshot_height + 5 {
                    checksum = update.checksum;
                } else if height == snapshot_height + 6 {
                    // Commits continue while a snapshot is taken.
                    log.sync().unwrap();
                    log.remove_expired((height - 1) * BLOCK_INTERVAL_MS).unwrap();
                }
            }
            let image = tempfile::tempdir().unwrap();
            disk.write_image(image.path(), PowerLoss::Tear { seed: snapshot_height });
            directory = image;
            let segment_count = fs::read_dir(&directory).unwrap().count();
            assert!(segment_count < 14, "{segment_count} segments hold 36 blocks");
        }
    }

    #[test]
    fn an_index_of_release_0_2_after_the_cutoff_is_neither_used_nor_damage() {
        let (directory, mut index) = (tempfile::tempdir().unwrap(), RecordIndex::default());
        let open_log = || IndexLog::open(directory.path()).unwrap();
        index.insert([1; 16], 9, 0);
        index.insert([2; 16], 20, 1);
        open_log().append_entries(1, &index.take_update().entries).unwrap();
        index.remove_expired(10_000);
        for (checksum, is_damaged) in [(index.take_update().checksum, false), (1, true)] {
            let mut log = open_log();
            assert!(log.take_index(1, 10_000, 9000, checksum).is_none());
            assert_eq!(log.is_discarded(), is_damaged);
        }
    }

    #[test]
    fn a_missing_additional_or_altered_entry_is_detected() {
        let create_update = |records: &[(u8, u32, u64)]| {
            let mut index = RecordIndex::default();
            records
                .iter()
                .for_each(|&(key, expiry_s, position)| index.insert([key; 16], expiry_s, position));
            index.take_update()
        };
        let (first, second) = ((1, 9, 0), (2, 9, 1));
        let checksum = create_update(&[first, second]).checksum;
        let cases: [&[_]; 6] = [
            &[second, first, second],
            &[first],
            &[first, second, (3, 9, 2)],
            &[first, (3, 9, 1)],
            &[first, (2, 8, 1)],
            &[(1, 9, 1), (2, 9, 0)],
        ];
        let verdicts = cases.map(|records| {
            let directory = tempfile::tempdir().unwrap();
            let open_log = || IndexLog::open(directory.path()).unwrap();
            open_log().append_entries(1, &create_update(records).entries).unwrap();
            open_log().take_index(1, 0, 0, checksum).is_some()
        });
        assert_eq!(verdicts, [true, false, false, false, false, false]);
    }
}
