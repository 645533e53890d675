//! The mailbox store against an in-memory model.

use std::{collections::BTreeMap, fs};

use qcf_protocol::Record;
use qcf_store::{Error, Store};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::tempdir;

use crate::fixture::{PERIOD, PERIOD_FILE, check_range, create_records};

/// The records of each mailbox of [`PERIOD`].
type Model = BTreeMap<u32, Vec<Record>>;

fn append_randomly(store: &Store, model: &mut Model, rng: &mut StdRng, batch_count: usize) {
    for _ in 0..batch_count {
        let mailbox = [0, 1, 2, 2047, 65536][rng.random_range(0..5)];
        let count = if rng.random_ratio(1, 8) { rng.random_range(0..150) } else { 1 };
        let records = create_records(rng, count);
        let log = model.entry(mailbox).or_default();
        store.append(PERIOD, mailbox, log.len() as u64, &records).unwrap();
        log.extend(records);
    }
}

fn check_model(store: &Store, model: &Model, rng: &mut StdRng) {
    for (&mailbox, log) in model.iter().filter(|(_, log)| !log.is_empty()) {
        let length = log.len() as u64;
        assert_eq!(store.get_length(PERIOD, mailbox), length);
        check_range(store, mailbox, log, 0, length).unwrap();
        for _ in 0..10 {
            let size = rng.random_range(1..=length);
            let start = rng.random_range(0..size);
            let end = rng.random_range(start + 1..=size);
            check_range(store, mailbox, &log[..size as usize], start, end).unwrap();
        }
    }
}

#[test]
fn proves_ranges_at_every_historical_size() {
    let (directory, rng) = (tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
    let (store, metadata) = Store::open(&directory).unwrap();
    assert_eq!(metadata, None);
    let log = create_records(rng, 530);
    store.append(PERIOD, 3, 0, &log).unwrap();
    for size in 1..=log.len() as u64 {
        for start in [0, size / 32 * 16, size - 1] {
            check_range(&store, 3, &log[..size as usize], start, size.min(start + 256)).unwrap();
        }
    }
}

#[test]
fn skips_held_positions_and_refuses_gaps() {
    let (directory, rng) = (tempdir().unwrap(), &mut StdRng::seed_from_u64(2));
    let (store, _) = Store::open(&directory).unwrap();
    let log = create_records(rng, 70);
    store.append(PERIOD, 0, 0, &log[..40]).unwrap();
    store.append(PERIOD, 0, 0, &create_records(rng, 10)).unwrap();
    let result = store.append(PERIOD, 0, 41, &log[41..]);
    assert!(matches!(result, Err(Error::Gap { position: 41, length: 40 })));
    store.append(PERIOD, 0, 20, &log[20..]).unwrap();
    check_range(&store, 0, &log, 0, 70).unwrap();

    assert_eq!(store.read_records(PERIOD, 0, 0..71).unwrap(), None);
    assert_eq!(store.prove_range(PERIOD, 0, u64::MAX, 0..1).unwrap(), None);
    assert_eq!(store.get_frontier(PERIOD, 1, 1).unwrap(), None);
    for period in [PERIOD, PERIOD + 1] {
        assert_eq!(store.get_frontier(period, 1, 0).unwrap(), Some(Default::default()));
    }
}

#[test]
fn reopens_across_several_owner_tables() {
    let (directory, rng) = (tempdir().unwrap(), &mut StdRng::seed_from_u64(3));
    let (store, _) = Store::open(&directory).unwrap();
    let model: Model = (0..1100).map(|mailbox| (mailbox, create_records(rng, 33))).collect();
    for positions in [0..20, 20..33] {
        for (&mailbox, log) in &model {
            store.append(PERIOD, mailbox, positions.start as u64, &log[positions.clone()]).unwrap();
        }
    }
    store.snapshot(0, b"").unwrap();
    drop(store);
    let (store, _) = Store::open(&directory).unwrap();
    model.iter().for_each(|(&mailbox, log)| check_range(&store, mailbox, log, 1, 33).unwrap());
}

/// After each snapshot, more is appended, and then each 512-byte sector keeps either its synced or
/// its latest content. Later rounds append other records at the positions that were lost.
#[test]
fn power_loss_leaves_the_snapshot_state() {
    for seed in 0..8 {
        let (directory, rng) = (tempdir().unwrap(), &mut StdRng::seed_from_u64(seed));
        let path = directory.path().join(PERIOD_FILE);
        let (mut store, _) = Store::open(&directory).unwrap();
        let mut model = Model::new();
        for round in 0..5 {
            append_randomly(&store, &mut model, rng, 40);
            store.snapshot(0, &[round]).unwrap();
            let synced = fs::read(&path).unwrap();
            append_randomly(&store, &mut model.clone(), rng, 40);
            store.append(PERIOD + 1, 0, 0, &create_records(rng, 1)).unwrap();
            drop(store);

            let mut bytes = fs::read(&path).unwrap();
            bytes.truncate(rng.random_range(synced.len()..=bytes.len()));
            for (index, sector) in bytes.chunks_mut(512).enumerate() {
                if rng.random() {
                    let old = synced.iter().skip(index * 512).chain(std::iter::repeat(&0));
                    sector.iter_mut().zip(old).for_each(|(byte, old)| *byte = *old);
                }
            }
            fs::write(&path, bytes).unwrap();
            fs::write(directory.path().join(".snapshot.abcdef"), b"torn").unwrap();

            let metadata;
            (store, metadata) = Store::open(&directory).unwrap();
            assert_eq!(metadata, Some(vec![round]));
            assert_eq!(fs::read_dir(&directory).unwrap().count(), 3);
            assert_eq!(fs::read(&path).unwrap().len(), synced.len());
            assert_eq!(store.get_length(PERIOD + 1, 0), 0);
            check_model(&store, &model, rng);
        }
    }
}

#[test]
fn snapshots_and_reads_run_during_appends() {
    let directory = tempdir().unwrap();
    let (store, _) = Store::open(&directory).unwrap();
    let log = create_records(&mut StdRng::seed_from_u64(4), 3000);
    std::thread::scope(|scope| {
        let appender = scope.spawn(|| {
            for (position, record) in (0..).zip(&log) {
                (0..4).for_each(|mailbox| {
                    store.append(PERIOD, mailbox, position, &[*record]).unwrap()
                });
            }
        });
        loop {
            let length = store.get_length(PERIOD, 3);
            store.snapshot(0, &length.to_le_bytes()).unwrap();
            if length > 0 {
                check_range(&store, 3, &log[..length as usize], length / 2, length).unwrap();
            }
            if length > 1500 || appender.is_finished() {
                break;
            }
        }
    });
    drop(store);
    let (store, metadata) = Store::open(&directory).unwrap();
    let expected_length = u64::from_le_bytes(metadata.unwrap().try_into().unwrap());
    for mailbox in 0..4 {
        let length = store.get_length(PERIOD, mailbox);
        assert!(length >= expected_length);
        store.append(PERIOD, mailbox, length, &log[length as usize..]).unwrap();
        check_range(&store, mailbox, &log, 700, 2900).unwrap();
    }
}

#[test]
fn sync_keeps_the_metadata_and_the_new_records() {
    let (directory, rng) = (tempdir().unwrap(), &mut StdRng::seed_from_u64(7));
    let log = create_records(rng, 40);
    let (store, _) = Store::open(&directory).unwrap();
    store.append(PERIOD, 0, 0, &log[..20]).unwrap();
    store.sync().unwrap();
    drop(store);

    let (store, metadata) = Store::open(&directory).unwrap();
    assert_eq!((metadata, store.get_length(PERIOD, 0)), (None, 20));
    store.snapshot(0, b"metadata").unwrap();
    store.append(PERIOD, 0, 0, &log).unwrap();
    store.sync().unwrap();
    drop(store);

    let (store, metadata) = Store::open(&directory).unwrap();
    assert_eq!(metadata.unwrap(), b"metadata");
    check_range(&store, 0, &log, 0, 40).unwrap();
}

#[test]
fn a_snapshot_deletes_old_periods() {
    let (directory, rng) = (tempdir().unwrap(), &mut StdRng::seed_from_u64(5));
    let log = create_records(rng, 3);
    let (store, _) = Store::open(&directory).unwrap();
    (PERIOD..PERIOD + 2).for_each(|period| store.append(period, 0, 0, &log).unwrap());
    store.snapshot(PERIOD, b"").unwrap();
    check_range(&store, 0, &log, 0, 3).unwrap();
    store.snapshot(PERIOD + 1, b"").unwrap();
    assert_eq!(store.read_records(PERIOD, 0, 0..3).unwrap(), None);
    assert!(!directory.path().join(PERIOD_FILE).try_exists().unwrap());
    drop(store);

    let (store, _) = Store::open(&directory).unwrap();
    store.append(PERIOD, 0, 3, &log).unwrap();
    assert!(!directory.path().join(PERIOD_FILE).try_exists().unwrap());
    assert_eq!(store.get_frontier(PERIOD, 0, 0).unwrap(), None);
    assert_eq!(store.read_records(PERIOD + 1, 0, 0..3).unwrap(), Some(log));
}

#[test]
fn refuses_a_directory_in_use_and_a_later_format() {
    let directory = tempdir().unwrap();
    let store = Store::open(&directory).unwrap();
    assert!(matches!(Store::open(&directory), Err(Error::Locked { .. })));
    assert!(store.0.get_available_size().unwrap() >= 4096);
    drop(store);
    let content = b"qcfS\x02\0\0\0";
    let frame = [&content[..], &crc32fast::hash(content).to_le_bytes()].concat();
    fs::write(directory.path().join("snapshot"), frame).unwrap();
    assert!(matches!(Store::open(&directory), Err(Error::UnsupportedVersion { version: 2, .. })));
}

#[test]
fn a_snapshot_that_contradicts_its_period_file_is_corrupt() {
    // The offsets of the most significant bytes of the extent count and of the log's length.
    for offset in [31, 51] {
        let directory = tempdir().unwrap();
        let (store, _) = Store::open(&directory).unwrap();
        store.append(PERIOD, 0, 0, &[Record([0; _])]).unwrap();
        store.snapshot(0, &[]).unwrap();
        drop(store);
        let path = directory.path().join("snapshot");
        let mut frame = fs::read(&path).unwrap();
        frame.truncate(frame.len() - 4);
        frame[offset] = 0x7f;
        frame.extend(crc32fast::hash(&frame).to_le_bytes());
        fs::write(&path, frame).unwrap();
        let error = Store::open(&directory).err().unwrap();
        assert!(error.is_corrupt() && error.to_string().contains("exceeds"), "{error}");
    }
}
