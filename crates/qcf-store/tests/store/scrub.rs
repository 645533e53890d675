//! The scrub's coverage, cost and saved position.

use qcf_protocol::LogId;
use qcf_store::{DamageCounts, ExtentId, ScrubProgress, Scrubber, Store, check_period_files};
use tempfile::tempdir;

use crate::fixture::*;

/// Returns the number of steps to the end of the pass.
fn finish_pass(scrubber: &mut Scrubber) -> usize {
    std::iter::repeat_with(|| scrubber.scrub_next().unwrap())
        .take(1000)
        .take_while(|has_ended| !has_ended)
        .count()
}

/// Gives each of `count` mailboxes of `period` one extent.
fn add_extents(store: &Store, period: u32, count: u32) {
    let records = create_log(1);
    (0..count).for_each(|mailbox| store.append(period, mailbox, 0, &records).unwrap());
    store.sync().unwrap();
}

/// Without a [`qcf_store::fault_injection::FaultyDisk`], as in production.
#[test]
fn finds_damage_in_every_kind_of_frame_of_every_period() {
    let (directory, records) = (tempdir().unwrap(), create_log(70 * 32 + 5));
    let store = std::sync::Arc::new(Store::open(&directory).unwrap().0);
    (PERIOD..PERIOD + 2).for_each(|period| store.append(period, LOG.mailbox, 0, &records).unwrap());
    let mut scrubber = Scrubber::load(store.clone()).unwrap();
    assert_eq!(finish_pass(&mut scrubber), 4);
    assert_eq!(store.get_damage_counts().found, 0);

    // A record, an extent's root, the inner node over 64 extents, and the last record.
    let offsets = [0, 2 * EXTENT_SIZE - 40, 32 * EXTENT_SIZE - 1, 70 * EXTENT_SIZE + 5 * 332 - 1];
    let mut expected = Vec::new();
    for period in PERIOD..PERIOD + 2 {
        for offset in offsets {
            flip_bit(&directory.path().join(format!("period-{period}")), OWNER_TABLE_SIZE + offset);
            expected.push(ExtentId {
                log: LogId { period, ..LOG },
                index: (offset / EXTENT_SIZE) as u32,
            });
        }
    }
    finish_pass(&mut scrubber);
    assert_eq!(store.list_damaged_extents(), expected);
    let total_size = 2 * 71 * EXTENT_SIZE;
    let progress =
        ScrubProgress { pass_count: 2, covered_size: 0, total_size, scrubbed_size: 2 * total_size };
    assert_eq!(scrubber.get_progress(), progress);
}

#[test]
fn rewrites_a_damaged_owner_table() {
    let server = Server::create(&[]);
    add_extents(&server.store, PERIOD, 200);
    let expected = server.read_period_file();
    [4 * 64, 4 * 127 + 3, 4 * 199].into_iter().for_each(|offset| server.invert_byte(offset));
    finish_pass(&mut Scrubber::load(server.store.clone()).unwrap());
    assert!(server.read_period_file() == expected);
    assert_eq!(server.store.get_damage_counts().repaired, 2);
}

#[test]
fn resumes_after_a_restart_with_the_damage_that_it_had_found() {
    let server = Server::create(&[]);
    add_extents(&server.store, PERIOD, 100);
    add_extents(&server.store, PERIOD + 1, 70 * 64);
    server.invert_byte(get_record_offset(0));
    let mut scrubber = Scrubber::load(server.store.clone()).unwrap();
    for _ in 0..66 {
        let read_size = server.disk.get_counters().read_size;
        assert!(!scrubber.scrub_next().unwrap());
        assert!(server.disk.get_counters().read_size - read_size < Scrubber::STEP_SIZE + 3 * 4096);
    }
    drop(scrubber);

    let server = server.restart(|_| ());
    let mut scrubber = Scrubber::load(server.store.clone()).unwrap();
    assert_eq!(scrubber.get_progress().covered_size, (100 + 62 * 64) * EXTENT_SIZE);
    assert_eq!(
        server.store.list_damaged_extents(),
        [ExtentId { log: LogId { mailbox: 0, ..LOG }, index: 0 }]
    );
    assert_eq!(finish_pass(&mut scrubber), 8);
    drop(scrubber);
    assert_eq!(Scrubber::load(server.store.clone()).unwrap().get_progress().pass_count, 1);

    let server = server.restart(|directory| flip_bit(&directory.join("scrub"), 9));
    assert_eq!(finish_pass(&mut Scrubber::load(server.store.clone()).unwrap()), 72);
}

#[test]
fn pauses_while_many_extents_wait_for_a_repair() {
    let server = Server::create(&[]);
    add_extents(&server.store, PERIOD, 4200);
    server.disk.add_bad_range(PERIOD_FILE, 0..4200 * EXTENT_SIZE);
    let mut scrubber = Scrubber::load(server.store.clone()).unwrap();
    (0..100).for_each(|_| assert!(!scrubber.scrub_next().unwrap()));
    assert_eq!(server.store.get_damage_counts().pending, 4096);
}

/// The log needs two steps to copy, and grows between them at both ends of its file.
#[test]
fn restores_a_period_file_that_was_deleted_or_replaced_while_it_was_open() {
    let records = create_log(110_000);
    for is_replaced in [false, true] {
        let server = Server::create(&records[..1]);
        let (store, path) = (&server.store, server.get_period_path());
        store.append(PERIOD, 0, 0, &records[..109_000]).unwrap();
        store.snapshot(0, b"metadata").unwrap();
        assert_eq!(check_period_files(server.directory.path()).unwrap(), 1);
        std::fs::remove_file(&path).unwrap();
        if is_replaced {
            std::fs::write(&path, "another file").unwrap();
        }
        assert!(check_period_files(server.directory.path()).unwrap_err().is_corrupt());

        let mut scrubber = Scrubber::load(store.clone()).unwrap();
        scrubber.scrub_next().unwrap();
        assert_eq!(store.get_damage_counts(), DamageCounts { pending: 1, found: 1, repaired: 0 });
        store.append(PERIOD, LOG.mailbox, 0, &records[..20]).unwrap();
        store.append(PERIOD, 0, 0, &records).unwrap();
        scrubber.scrub_next().unwrap();
        assert_eq!(store.get_damage_counts(), DamageCounts { pending: 0, found: 1, repaired: 1 });
        store.append(PERIOD, LOG.mailbox, 0, &records[..40]).unwrap();
        store.snapshot(0, b"metadata").unwrap();
        drop(scrubber);

        let server = server.restart(|directory| _ = check_period_files(directory).unwrap());
        server.read_log(&records[..40]).unwrap();
        check_range(&server.store, 0, &records, 0, 110_000).unwrap();
    }
}
