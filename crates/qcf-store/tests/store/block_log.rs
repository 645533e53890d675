//! The block log with torn tails, damaged entries and pruning.

use std::fs;

use qcf_store::{
    BlockLog,
    fault_injection::{FaultyDisk, PowerLoss},
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::{TempDir, tempdir};

use crate::fixture::overwrite;

const FIRST_SEGMENT: &str = "segment-0000000000";

#[test]
fn drops_a_torn_tail_at_every_offset() {
    let directory = tempdir().unwrap();
    let path = directory.path().join(FIRST_SEGMENT);
    let (log, entries) = BlockLog::open(&directory).unwrap();
    assert!(entries.is_empty());
    log.append(1, b"synced").unwrap();
    log.sync().unwrap();
    let synced_size = fs::read(&path).unwrap().len();
    log.append(2, b"torn").unwrap();
    let torn_end = fs::read(&path).unwrap().len();
    log.append(3, b"intact, but after the torn entry").unwrap();
    drop(log);
    let bytes = fs::read(&path).unwrap();

    for offset in synced_size..torn_end {
        let mut flipped = bytes.clone();
        flipped[offset] ^= 0x81;
        for damaged in [&bytes[..offset], &flipped] {
            fs::write(&path, damaged).unwrap();
            let (log, entries) = BlockLog::open(&directory).unwrap();
            assert_eq!(log.get_damage_count(), 0);
            assert_eq!(entries, [b"synced"]);
            log.append(2, b"next").unwrap();
            drop(log);
            assert_eq!(BlockLog::open(&directory).unwrap().1, [&b"synced"[..], b"next"]);
        }
    }
}

#[test]
fn corrects_any_flipped_bit() {
    let expected = [&b"first"[..], b"", b"third"];
    let directory = create_block_log(&expected);
    let bytes = fs::read(directory.path().join(FIRST_SEGMENT)).unwrap();
    for bit in 0..8 * bytes.len() {
        let mut flipped = bytes.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        let (entries, damage_count) = open_segment(&flipped);
        assert!(entries == expected && damage_count == 1, "bit {bit}: {entries:?}");
    }
    // After a power loss, the header may not cover the last entries that were synced.
    let (log, _) = BlockLog::open(&directory).unwrap();
    log.append(4, b"fourth").unwrap();
    let mut flipped = fs::read(directory.path().join(FIRST_SEGMENT)).unwrap();
    flipped[bytes.len() + 14] ^= 1;
    assert_eq!(open_segment(&flipped).0[3], b"fourth");
}

#[test]
fn loses_only_the_entries_with_more_damage() {
    let expected = [&b"first"[..], b"other", b"third"];
    let bytes = fs::read(create_block_log(&expected).path().join(FIRST_SEGMENT)).unwrap();
    for offset in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 0x81;
        // The segment's header has 20 bytes, and each entry 21.
        let index = offset.checked_sub(20).map(|offset| offset / 21);
        let mut others = expected.to_vec();
        index.inspect(|&index| _ = others.remove(index));
        let (entries, damage_count) = open_segment(&damaged);
        assert!(entries == others && damage_count == 1, "offset {offset}: {entries:?}");
        let (entries, damage_count) = open_segment(&bytes[..offset]);
        assert!(entries == expected[..index.unwrap_or(0)] && damage_count > 0, "size {offset}");
    }
}

#[test]
fn finds_the_entry_after_an_unreadable_block() {
    let mut large = vec![0; 2 << 20];
    StdRng::seed_from_u64(1).fill_bytes(&mut large);
    let directory = create_block_log(&[&large, &large, b"last"]);
    let disk = FaultyDisk::attach(&directory);
    disk.add_bad_range(FIRST_SEGMENT, 0..1);
    let (log, entries) = BlockLog::open(&directory).unwrap();
    assert!(entries == [&large[..], b"last"]);
    log.append(4, b"next").unwrap();
    log.sync().unwrap();
    log.prune(3).unwrap();
    drop(log);
    let (log, entries) = BlockLog::open(&directory).unwrap();
    assert_eq!((entries, log.get_damage_count()), (vec![b"next".to_vec()], 0));
}

#[test]
fn opens_and_appends_with_an_unreadable_last_block() {
    for has_unsynced_tail in [false, true] {
        let directory = create_block_log(&[b"first", &[7; 5000]]);
        if has_unsynced_tail {
            BlockLog::open(&directory).unwrap().0.append(3, b"tail").unwrap();
        }
        let disk = FaultyDisk::attach(&directory);
        disk.add_bad_range(FIRST_SEGMENT, 5000..5001);
        let (log, _) = BlockLog::open(&directory).unwrap();
        log.append(4, b"next").unwrap();
        log.sync().unwrap();
        drop(log);
        assert!(BlockLog::open(&directory).unwrap().1 == [&b"first"[..], b"next"]);
    }
}

/// Every twelfth offset looks like the start of an entry of 1 MiB.
#[test]
fn the_search_after_damage_hashes_a_bounded_size() {
    let decoy = [&(1u32 << 20).to_le_bytes()[..], &[1, 0, 0, 0, 0, 0, 0, 0]].concat();
    let directory = create_block_log(&[&decoy.repeat(1 << 18), &vec![7; 2 << 20], b"last"]);
    let path = directory.path().join(FIRST_SEGMENT);
    // The entry's stated end needs no search.
    overwrite(&path, 100, &[0xff; 4]);
    assert_eq!(open_segment(&fs::read(&path).unwrap()).0.len(), 2);
    overwrite(&path, 20, &[0xff; 4]);
    assert!(open_segment(&fs::read(&path).unwrap()).0.len() < 2);
}

#[test]
fn only_an_implausible_height_in_a_damaged_segment_does_not_keep_it() {
    for (height, is_damaged, is_kept) in
        [(1 << 20, false, true), (1000, true, true), (1 << 20, true, false)]
    {
        let directory = create_block_log(&[b"first"]);
        BlockLog::open(&directory).unwrap().0.append(height, b"second").unwrap();
        let path = directory.path().join(FIRST_SEGMENT);
        if is_damaged {
            overwrite(&path, 0, b"x");
        }
        BlockLog::open(&directory).unwrap().0.prune(height - 1).unwrap();
        assert_eq!(path.try_exists().unwrap(), is_kept, "height {height}");
    }
}

/// The seed keeps a stale entry at another offset, or of another segment, from being read.
#[test]
fn reads_the_documented_format_and_refuses_a_later_one() {
    let create_frame = |seed, content: &[u8]| {
        let mut hasher = crc32fast::Hasher::new_with_initial(seed);
        hasher.update(content);
        [content, &hasher.finalize().to_le_bytes()].concat()
    };
    let (directory, number) = (tempdir().unwrap(), 0x2000_0001);
    let open = |version: u8| {
        let header =
            create_frame(0, &[&b"qcfB"[..], &[version, 0, 0, 0], &37u64.to_le_bytes()].concat());
        let entry = create_frame(0x8000_0004 ^ 20, b"\x01\0\0\0\x07\0\0\0\0\0\0\0x");
        let path = directory.path().join(format!("segment-{number:010}"));
        fs::write(path, [header, entry].concat()).unwrap();
        BlockLog::open(&directory).map(|(log, entries)| (entries, log.get_damage_count()))
    };
    assert_eq!(open(1).unwrap(), (vec![b"x".to_vec()], 0));
    assert!(matches!(open(2), Err(qcf_store::Error::UnsupportedVersion { version: 2, .. })));
}

/// No sync is needed, as on a server that follows without voting.
#[test]
fn prunes_exactly_the_segments_at_or_below_the_height() {
    let directory = tempdir().unwrap();
    let (log, _) = BlockLog::open(&directory).unwrap();
    for heights in [&[1, 2, 4, 3][..], &[5, 6, 8, 7], &[9]] {
        log.prune(0).unwrap();
        heights.iter().for_each(|&height| log.append(height.into(), &[height]).unwrap());
        assert_eq!(log.get_active_size(), 17 * heights.len() as u64);
    }
    drop(log);
    let prune = |height| {
        BlockLog::open(&directory).unwrap().0.prune(height).unwrap();
        BlockLog::open(&directory).unwrap().1.concat()
    };
    assert_eq!(prune(3), [1, 2, 4, 3, 5, 6, 8, 7, 9]);
    assert_eq!(prune(7), [5, 6, 8, 7, 9]);
    assert_eq!(prune(9), []);
    assert_eq!(prune(9), []);
    let names = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(names.collect::<Vec<_>>(), ["segment-0000000003"]);
}

#[test]
fn a_sync_covers_its_entries_while_another_thread_seals_segments() {
    let directory = tempdir().unwrap();
    let disk = FaultyDisk::attach(&directory);
    let (log, _) = BlockLog::open(&directory).unwrap();
    let expected: Vec<_> = (0..3000u32).map(u32::to_le_bytes).collect();
    std::thread::scope(|scope| {
        let appender = scope.spawn(|| expected.iter().for_each(|e| log.append(1, e).unwrap()));
        while !appender.is_finished() {
            log.prune(0).unwrap();
        }
    });
    log.sync().unwrap();
    let image = tempdir().unwrap();
    disk.write_image(&image, PowerLoss::DropAll);
    assert!(BlockLog::open(&image).unwrap().1 == expected);
}

#[test]
fn a_sync_without_a_new_entry_does_not_reach_the_disk() {
    let directory = create_block_log(&[b"first"]);
    let disk = FaultyDisk::attach(&directory);
    let (log, _) = BlockLog::open(&directory).unwrap();
    let count_syncs = |operation: &dyn Fn() -> qcf_store::Result<()>| {
        let earlier_count = disk.get_counters().sync_count;
        operation().map(|()| disk.get_counters().sync_count - earlier_count).unwrap()
    };
    assert_eq!(count_syncs(&|| log.sync()), 0);
    // The next segment and its name.
    assert_eq!(count_syncs(&|| log.prune(0)), 2);
    log.append(2, b"second").unwrap();
    assert_eq!([(); 2].map(|()| count_syncs(&|| log.sync())), [1, 0]);
}

/// Syncs `entries` at the heights from 1.
fn create_block_log(entries: &[&[u8]]) -> TempDir {
    let directory = tempdir().unwrap();
    let (log, _) = BlockLog::open(&directory).unwrap();
    (1..).zip(entries).for_each(|(height, entry)| log.append(height, entry).unwrap());
    log.sync().unwrap();
    directory
}

/// Returns the entries and the damage count of a log whose only segment is `bytes`.
fn open_segment(bytes: &[u8]) -> (Vec<Vec<u8>>, u64) {
    let directory = tempdir().unwrap();
    let _disk = FaultyDisk::attach(&directory);
    fs::write(directory.path().join(FIRST_SEGMENT), bytes).unwrap();
    let (log, entries) = BlockLog::open(&directory).unwrap();
    (entries, log.get_damage_count())
}

/// A failed fsync leaves the tail readable and unwritten, and a later fsync alone would skip it.
#[test]
fn writes_an_unsynced_tail_again_before_it_counts_as_synced() {
    let directory = tempdir().unwrap();
    let disk = FaultyDisk::attach(&directory);
    let (log, _) = BlockLog::open(&directory).unwrap();
    log.append(1, &[1; 50_000]).unwrap();
    log.sync().unwrap();
    log.append(2, &[2; 10_000]).unwrap();
    drop(log);
    let earlier_size = disk.get_counters().written_size;
    assert_eq!(BlockLog::open(&directory).unwrap().1.len(), 2);
    let written_size = disk.get_counters().written_size - earlier_size;
    assert!((10_000..11_000).contains(&written_size), "{written_size} bytes were written");
}

#[test]
fn opens_on_a_full_copy_on_write_disk_and_confirms_nothing_until_its_tail_is_synced() {
    let directory = tempdir().unwrap();
    let disk = FaultyDisk::attach(&directory);
    BlockLog::open(&directory).unwrap().0.append(1, b"unsynced").unwrap();
    disk.enable_copy_on_write();
    disk.set_full(true);
    let (log, entries) = BlockLog::open(&directory).unwrap();
    assert_eq!(entries, [b"unsynced"]);
    disk.set_full(false);
    for result in [log.append(2, b"later"), log.sync(), log.prune(0)] {
        assert!(matches!(result, Err(qcf_store::Error::DiskFull { .. })), "{result:?}");
    }
    drop(log);
    BlockLog::open(&directory).unwrap().0.sync().unwrap();
    let image = tempdir().unwrap();
    disk.write_image(&image, PowerLoss::DropAll);
    assert_eq!(BlockLog::open(&image).unwrap().1, [b"unsynced"]);
}

/// The write fails once, and so does the first read of the block that it changes.
#[test]
fn transient_write_and_read_errors_erase_no_earlier_byte() {
    let directory = tempdir().unwrap();
    let (disk, path) = (FaultyDisk::attach(&directory), directory.path().join(FIRST_SEGMENT));
    let file = qcf_store::file::DataFile::create(path).unwrap();
    file.write(0, b"first").unwrap();
    disk.add_transient_errors(2);
    file.write(5, b"second").unwrap();
    let mut content = [0; 11];
    file.read_exact(0, &mut content).unwrap();
    assert_eq!(&content, b"firstsecond");
}
