//! The block log with torn tails, damaged entries and pruning.

use std::fs;

use qcf_store::BlockLog;
use tempfile::tempdir;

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
        flipped[offset] ^= 0x80;
        for damaged in [&bytes[..offset], &flipped] {
            fs::write(&path, damaged).unwrap();
            let (log, entries) = BlockLog::open(&directory).unwrap();
            assert_eq!(entries, [b"synced"]);
            log.append(2, b"next").unwrap();
            drop(log);
            assert_eq!(BlockLog::open(&directory).unwrap().1, [&b"synced"[..], b"next"]);
        }
    }
}

#[test]
fn damage_to_synced_bytes_is_corrupt() {
    let directory = tempdir().unwrap();
    let path = directory.path().join(FIRST_SEGMENT);
    let (log, _) = BlockLog::open(&directory).unwrap();
    log.append(1, b"first").unwrap();
    log.append(2, b"").unwrap();
    log.sync().unwrap();
    drop(log);
    let bytes = fs::read(&path).unwrap();
    for offset in 0..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[offset] ^= 1 << (offset % 8);
        for damaged in [&bytes[..offset], &flipped] {
            fs::write(&path, damaged).unwrap();
            let result = BlockLog::open(&directory);
            assert!(result.is_err_and(|error| error.is_corrupt()), "offset {offset}");
        }
    }
}

#[test]
fn prunes_only_segments_at_or_below_the_height() {
    let directory = tempdir().unwrap();
    let (log, _) = BlockLog::open(&directory).unwrap();
    // Four entries fill a segment.
    for height in [1, 2, 4, 3, 5, 6, 8, 7, 9] {
        log.append(height.into(), &vec![height; 1 << 20]).unwrap();
        log.sync().unwrap();
    }
    drop(log);
    let prune = |height| {
        BlockLog::open(&directory).unwrap().0.prune(height).unwrap();
        BlockLog::open(&directory).unwrap().1.iter().map(|entry| entry[0]).collect::<Vec<_>>()
    };
    assert_eq!(prune(3), [1, 2, 4, 3, 5, 6, 8, 7, 9]);
    assert_eq!(prune(7), [5, 6, 8, 7, 9]);
    assert_eq!(prune(100), [9]);
}

#[test]
fn keeps_the_order_when_syncs_start_segments_during_appends() {
    let directory = tempdir().unwrap();
    let (log, _) = BlockLog::open(&directory).unwrap();
    let expected: Vec<_> = (0..=255).map(|index| vec![index; 50_000]).collect();
    std::thread::scope(|scope| {
        let appender = scope.spawn(|| {
            for (height, entry) in (0..).zip(&expected) {
                log.append(height, entry).unwrap();
                if height % 16 == 0 {
                    log.sync().unwrap();
                }
            }
        });
        while !appender.is_finished() {
            log.sync().unwrap();
        }
    });
    drop(log);
    assert!(fs::read_dir(&directory).unwrap().count() > 2);
    assert!(BlockLog::open(&directory).unwrap().1 == expected);
}
