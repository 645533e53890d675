//! Power loss and process crashes at every system call of the mailbox store and the block log.

use std::{fs, path::Path};

use qcf_protocol::{Record, merkle::compute_root, mixing::Retention};
use qcf_store::{
    BlockLog, Result, Store,
    fault_injection::{FaultyDisk, PowerLoss},
};
use tempfile::tempdir;

const ROUND_COUNT: u8 = 5;
const MAILBOX_COUNT: u32 = 2;
const ROUND_RECORD_COUNT: usize = 40;
const TEAR_COUNT: u64 = 6;

/// Runs `workload` once for each of its system calls, with a device that fails at that call, and
/// passes what several kinds of power loss then leave to `check`. Both get what the workload has
/// confirmed as durable.
///
/// In a second pass only the process ends at that call. `check` opens the files, and must find the
/// same again after a power loss.
fn cut_power_at_every_call<C: Default, S: PartialEq + std::fmt::Debug>(
    workload: impl Fn(&Path, &mut C) -> Result<()>,
    check: impl Fn(&Path, &C) -> S,
) {
    for call_count in 0.. {
        let directory = tempdir().unwrap();
        let (disk, mut confirmed) = (FaultyDisk::attach(&directory), C::default());
        disk.fail_after(call_count);
        let result = workload(&directory.path().join("a/b"), &mut confirmed);
        assert_eq!(result.is_err(), disk.has_failed(), "call {call_count}: {result:?}");
        let check_images = || {
            let tears = (0..TEAR_COUNT).map(|i| PowerLoss::Tear { seed: call_count * 100 + i });
            let check_image = |power_loss| {
                println!("{power_loss:?} after {call_count} calls");
                let image = tempdir().unwrap();
                disk.write_image(&image, power_loss);
                let _disk = FaultyDisk::attach(&image);
                check(&image.path().join("a/b"), &confirmed)
            };
            tears.chain([PowerLoss::DropAll]).map(check_image).collect::<Vec<_>>()
        };
        check_images();

        disk.fail_after(u64::MAX);
        let expected = check(&directory.path().join("a/b"), &confirmed);
        check_images().iter().for_each(|state| assert_eq!(*state, expected));
        if result.is_ok() {
            return;
        }
    }
}

fn create_log(period: u32, mailbox: u32, length: usize) -> Vec<Record> {
    (0..length).map(|i| Record([(i as u32 + 7 * period + 3 * mailbox) as u8; _])).collect()
}

/// Round `r` appends to period `r / 2`, and its snapshot keeps the period before that one too.
#[test]
fn the_store_opens_at_the_last_confirmed_snapshot_or_the_next() {
    let get_first_period = |round: u8| u32::from(round / 2).saturating_sub(1);
    let workload = |path: &Path, confirmed_round: &mut Option<u8>| {
        let (store, _) = Store::open(path)?;
        for round in 0..ROUND_COUNT {
            let (period, length) = (round / 2, usize::from(round % 2 + 1) * ROUND_RECORD_COUNT);
            for mailbox in 0..MAILBOX_COUNT {
                store.append(
                    period.into(),
                    mailbox,
                    0,
                    &create_log(period.into(), mailbox, length),
                )?;
            }
            store.snapshot(get_first_period(round), &[round])?;
            *confirmed_round = Some(round);
        }
        Ok(())
    };
    cut_power_at_every_call(workload, |path, confirmed_round| {
        let (store, metadata) = Store::open(path).unwrap();
        let round = metadata.map(|metadata| metadata[0]);
        assert!(round.is_none() || store.get_damage_counts().found == 0);
        assert!(round >= *confirmed_round, "opened round {round:?} of {confirmed_round:?}");
        let round = round?;
        for period in 0..=u32::from(round / 2) {
            let file_exists = path.join(format!("period-{period}")).try_exists().unwrap();
            assert_eq!(file_exists, period >= get_first_period(round));
            let round_count = (usize::from(round) + 1 - 2 * period as usize).min(2);
            let length = round_count * ROUND_RECORD_COUNT;
            for mailbox in (0..MAILBOX_COUNT).filter(|_| file_exists) {
                let (expected, length) = (create_log(period, mailbox, length), length as u64);
                let leaves: Vec<_> = expected.iter().map(Record::hash_leaf).collect();
                let frontier = store.get_frontier(period, mailbox, length).unwrap().unwrap();
                assert_eq!(frontier.compute_root(), compute_root(&leaves));
                assert_eq!(store.read_records(period, mailbox, 0..length).unwrap(), Some(expected));
            }
        }
        Some(round)
    });
}

/// Each round appends two entries of its height, syncs, and prunes the heights before it.
#[test]
fn the_block_log_keeps_every_synced_entry() {
    let create_entry = |index: u8| vec![index; 700];
    let workload = |path: &Path, (pruned_count, synced_count): &mut (u8, u8)| {
        let (log, _) = BlockLog::open(path)?;
        for round in 0..ROUND_COUNT {
            log.append(u64::from(round) + 1, &create_entry(2 * round))?;
            log.append(u64::from(round) + 1, &create_entry(2 * round + 1))?;
            log.sync()?;
            (*pruned_count, *synced_count) = (2 * round, 2 * round + 2);
            log.prune(round.into())?;
        }
        Ok(())
    };
    cut_power_at_every_call(workload, |path, &(pruned_count, synced_count)| {
        let (log, mut entries) = BlockLog::open(path).unwrap();
        assert_eq!(log.get_damage_count(), 0);
        entries.retain(|entry| entry[0] >= pruned_count);
        let end = synced_count.max(pruned_count + entries.len() as u8);
        assert!(entries == (pruned_count..end).map(create_entry).collect::<Vec<_>>());
        entries.len()
    });
}

/// The first process may have created a directory or a segment without syncing its name.
#[test]
fn an_entry_that_is_synced_after_a_process_crash_survives_a_power_loss() {
    for call_count in 0.. {
        let (directory, image) = (tempdir().unwrap(), tempdir().unwrap());
        let disk = FaultyDisk::attach(&directory);
        let save_entry = |entry: &[u8]| {
            let (log, _) = BlockLog::open(directory.path().join("a/b"))?;
            log.append(1, entry)?;
            log.sync().map(|()| log)
        };
        disk.fail_after(call_count);
        let result = save_entry(b"first").and_then(|log| log.prune(0));
        disk.fail_after(u64::MAX);
        save_entry(b"second").unwrap();
        disk.write_image(&image, PowerLoss::DropAll);
        let (_, entries) = BlockLog::open(image.path().join("a/b")).unwrap();
        assert!(entries.ends_with(&[b"second".to_vec()]), "after {call_count} calls");
        if result.is_ok() {
            return;
        }
    }
}

#[test]
fn a_full_disk_is_named_and_loses_nothing() {
    let directory = tempdir().unwrap();
    let disk = FaultyDisk::attach(&directory);
    let open = || {
        let (log, entries) = BlockLog::open(directory.path().join("blocks")).unwrap();
        let (store, metadata) = Store::open(directory.path().join("mailboxes")).unwrap();
        (log, entries, store, metadata)
    };
    let ((log, _, store, _), records) = (open(), create_log(0, 0, 80));
    log.append(1, b"synced").and_then(|()| log.sync()).unwrap();
    store.append(0, 0, 0, &records[..40]).and_then(|()| store.snapshot(0, b"synced")).unwrap();
    disk.set_full(true);
    let results = [
        log.append(2, b"lost"),
        log.prune(1),
        store.append(0, 0, 0, &records),
        store.snapshot(1, b"lost"),
    ];
    for result in results {
        assert!(result.unwrap_err().to_string().starts_with("the disk is full: cannot write /"));
    }
    drop((log, store));

    let (log, entries, store, metadata) = open();
    assert_eq!((entries, metadata.unwrap()), (vec![b"synced".to_vec()], b"synced".to_vec()));
    disk.set_full(false);
    log.append(2, b"next").and_then(|()| log.sync()).unwrap();
    store.append(0, 0, 40, &records[40..]).unwrap();
    assert_eq!(store.read_records(0, 0, 0..80).unwrap(), Some(records));
}

#[test]
fn a_sync_never_succeeds_after_one_has_failed() {
    let directory = tempdir().unwrap();
    let disk = FaultyDisk::attach(&directory);
    let (log, _) = BlockLog::open(directory.path().join("blocks")).unwrap();
    let (store, _) = Store::open(directory.path().join("mailboxes")).unwrap();
    log.append(1, b"entry").unwrap();
    store.append(0, 0, 0, &create_log(0, 0, 1)).unwrap();
    for call_count in [0, u64::MAX] {
        disk.fail_after(call_count);
        assert!(log.sync().is_err() && store.sync().is_err());
    }
}

#[test]
fn a_full_disk_deletes_periods_and_opens_after_a_power_loss_at_any_step() {
    let records = create_log(0, 0, 40);
    for call_count in 0.. {
        let directory = tempdir().unwrap();
        let disk = FaultyDisk::attach(&directory);
        let (store, _) = Store::open(&directory).unwrap();
        (0..3).for_each(|period| store.append(period, 0, 0, &records).unwrap());
        store.snapshot(0, b"metadata").unwrap();
        disk.set_full(true);
        disk.fail_after(call_count);
        let is_finished = store.delete_periods(2).is_ok();
        // A tear would split the first call, a rename, which a file system keeps atomic.
        let tears = (0..8).map(|seed| PowerLoss::Tear { seed }).filter(|_| call_count != 1);
        for power_loss in tears.chain([PowerLoss::DropAll, PowerLoss::KeepAll]) {
            let image = tempdir().unwrap();
            disk.write_image(image.path(), power_loss);
            let file_count = qcf_store::check_period_files(image.path()).unwrap();
            let (store, metadata) = Store::open(&image).unwrap();
            assert_eq!(metadata.unwrap(), b"metadata");
            let reads = [0, 1, 2].map(|period| store.read_records(period, 0, 0..40).unwrap());
            let expected = (file_count == 3).then(|| records.clone());
            assert!(reads == [expected.clone(), expected, Some(records.clone())]);
            assert!(!is_finished || file_count == 1);
        }
        if is_finished {
            let get_size = |name| fs::metadata(directory.path().join(name)).ok().map(|it| it.len());
            assert_eq!(
                ["period-0", "period-1", "deleted-before-2"].map(get_size),
                [None, None, Some(0)]
            );
            return;
        }
    }
}

#[test]
fn a_full_disk_deletes_expired_envelopes_and_the_mark_outlasts_an_earlier_snapshot() {
    const HOUR_MS: u64 = 3600 * 1000;
    let (directory, records) = (tempdir().unwrap(), create_log(0, 0, 40));
    // The tables of the envelopes of these hours.
    let tables = [1, 2, 9].map(|hour| (1 << 29) | hour);
    let retention = Retention { first_period: 0, expiry_cutoff_ms: 8 * HOUR_MS };
    let disk = FaultyDisk::attach(&directory);
    let (mut store, _) = Store::open(&directory).unwrap();
    tables.iter().for_each(|&table| store.append(table, 0, 0, &records).unwrap());
    store.snapshot(0, b"metadata").unwrap();
    disk.set_full(true);
    assert!(store.delete_periods(retention).unwrap());
    disk.set_full(false);
    for snapshot_retention in [Retention::default(), retention] {
        drop(store);
        assert_eq!(qcf_store::check_period_files(directory.path()).unwrap(), 1);
        store = Store::open(&directory).unwrap().0;
        assert_eq!(tables.map(|table| store.is_deleted(table)), [true, true, false]);
        assert!(store.read_records(tables[2], 0, 0..40).unwrap() == Some(records.clone()));
        store.snapshot(snapshot_retention, b"metadata").unwrap();
    }
    assert!(
        !directory.path().join(format!("expired-before-{}", 8 * HOUR_MS)).try_exists().unwrap()
    );
}
