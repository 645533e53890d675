//! The repair of extents from the copies of peers, and of owner tables and snapshots without them.

use std::{fs, ops::Range};

use qcf_protocol::Record;
use qcf_store::{
    DamageCounts, Error, ExtentId, MAX_COPY_SIZE, Scrubber, Store, fault_injection::PowerLoss,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::tempdir;

use crate::fixture::*;

/// Repairs every listed extent of `server` against the head of `records`. Returns whether all are
/// intact afterwards.
fn repair_from(server: &Server, records: &[Record], peers: &[&Server]) -> bool {
    let head = compute_head(records);
    for extent in server.store.list_damaged_extents() {
        let copies = peers.iter().flat_map(|p| p.store.read_copy(extent, head.length).unwrap());
        server.store.repair_extent(extent, &head, &copies.collect::<Vec<_>>()).unwrap();
    }
    server.store.list_damaged_extents().is_empty()
}

fn scrub(server: &Server) {
    let mut scrubber = Scrubber::load(server.store.clone()).unwrap();
    assert!((0..100).any(|_| scrubber.scrub_next().unwrap()));
}

/// Four full extents and a partial one hold records, their checksums and three levels of nodes.
#[test]
fn a_wrong_byte_in_any_frame_is_found_by_a_read_and_repaired() {
    let records = create_log(140);
    let (server, peer) = (Server::create(&records), Server::create(&records));
    let expected = server.read_period_file();
    let node_offsets = (1..=4).map(|end| get_record_offset(32 * end) - 72);
    // The second node of the fourth extent is over 256 records, and not written yet.
    let node_offsets = node_offsets.flat_map(|start| start..start + 72).take(7 * 36);
    let record_offsets = (0..140).map(|position| get_record_offset(position) + 331 - 2 * position);
    for offset in record_offsets.chain(node_offsets.step_by(5)) {
        server.invert_byte(offset);
        assert!(server.read_log(&records).is_err_and(|error| error.is_corrupt()), "{offset}");
        let extent = get_extent(((offset - OWNER_TABLE_SIZE) / EXTENT_SIZE) as u32);
        assert_eq!(server.store.list_damaged_extents(), [extent], "offset {offset}");
        assert!(repair_from(&server, &records, &[&peer]), "offset {offset}");
        assert!(server.read_period_file() == expected, "offset {offset}");
    }
    assert_eq!(
        server.store.get_damage_counts(),
        DamageCounts { pending: 0, found: 191, repaired: 191 }
    );
}

#[test]
fn the_rest_of_a_damaged_store_stays_readable_across_a_restart() {
    let records = create_log(140);
    let server = Server::create(&records);
    server.invert_byte(get_record_offset(40));
    assert!(server.read_log(&records).is_err());
    let server = server.restart(|_| ());
    check_range(&server.store, LOG.mailbox, &records, 64, 140).unwrap();
}

#[test]
fn a_damaged_node_or_checksum_or_one_flipped_bit_needs_no_peer() {
    let records = create_log(140);
    let server = Server::create(&records);
    for offset in
        [get_record_offset(3) + 330, get_record_offset(32) - 70, get_record_offset(139) + 9]
    {
        flip_bit(&server.get_period_path(), offset);
        assert!(server.read_log(&records).is_err());
        assert!(repair_from(&server, &records, &[]));
    }
    server.read_log(&records).unwrap();
}

/// No server can compute a Merkle proof of anything in the damaged extent.
#[test]
fn servers_repair_each_other_when_all_are_damaged_in_one_extent_or_one_record() {
    let records = create_log(50);
    for offset_step in [RECORD_FRAME_SIZE, 1] {
        let servers = [(); 3].map(|()| Server::create(&records));
        let byzantine_server = Server::create(&create_records(&mut StdRng::seed_from_u64(2), 50));
        for (index, server) in (0..).zip(&servers) {
            server.invert_byte(get_record_offset(40) + index * offset_step);
            assert!(server.read_log(&records).is_err());
        }
        assert!(repair_from(&servers[0], &records, &[&byzantine_server, &servers[1], &servers[2]]));
        servers[0].read_log(&records).unwrap();
    }
}

#[test]
fn erased_copies_do_not_outvote_the_others() {
    let records = create_log(20);
    let servers = [(); 5].map(|()| Server::create(&records));
    for (server, positions) in servers.iter().zip([0..2, 0..2, 0..2, 0..1, 1..2]) {
        let Range { start, end } = positions;
        let zeros = vec![0; ((end - start) * RECORD_FRAME_SIZE) as usize];
        overwrite(&server.get_period_path(), get_record_offset(start), &zeros);
    }
    assert!(servers[0].read_log(&records).is_err());
    assert!(repair_from(&servers[0], &records, &servers[1..].iter().collect::<Vec<_>>()));
    servers[0].read_log(&records).unwrap();
}

#[test]
fn a_forged_copy_changes_nothing() {
    let records = create_log(140);
    let mut forged_records = records.clone();
    forged_records[40].0[7] ^= 1;
    let (server, byzantine_server) = (Server::create(&records), Server::create(&forged_records));
    server.invert_byte(get_record_offset(40));
    assert!(server.read_log(&records).is_err());
    let expected = server.read_period_file();
    let forged = byzantine_server.store.read_copy(get_extent(1), 140).unwrap().unwrap();
    let copies = [forged.clone(), forged[1..].to_vec(), Vec::new(), forged.repeat(2), forged];
    assert!(!server.store.repair_extent(get_extent(1), &compute_head(&records), &copies).unwrap());
    assert!(server.read_period_file() == expected);
    assert_eq!(server.store.get_damage_counts().pending, 1);
}

#[test]
fn appends_continue_past_damage_and_the_repair_writes_their_nodes() {
    let records = create_log(300);
    let peer = Server::create(&records);
    // A record of the extent that the append completes, and the left sibling of a new node.
    for offset in [get_record_offset(98), get_record_offset(32) - 30] {
        let server = Server::create(&records[..100]);
        server.invert_byte(offset);
        server.store.append(PERIOD, LOG.mailbox, 0, &records).unwrap();
        assert!(server.store.get_frontier(PERIOD, LOG.mailbox, 300).is_err());
        assert!(repair_from(&server, &records, &[&peer]));
        assert!(server.read_period_file() == peer.read_period_file());
    }
}

#[test]
fn repairs_what_the_head_covers_whatever_the_lengths_of_the_logs() {
    let records = create_log(140);
    let (server, peer) = (Server::create(&records[..50]), Server::create(&records[..45]));
    server.invert_byte(get_record_offset(34));
    server.invert_byte(get_record_offset(48));
    assert!(server.read_log(&records[..50]).is_err());
    assert!([5, 32].iter().all(|&length| !repair_from(&server, &records[..length], &[&peer])));
    assert!(!repair_from(&server, &records[..40], &[&peer]));
    server.read_log(&records[..40]).unwrap();
    assert!(!repair_from(&server, &records, &[&peer]));
    assert!(repair_from(&server, &records, &[&peer, &Server::create(&records)]));
    server.read_log(&records[..50]).unwrap();
    assert_eq!(server.store.get_length(PERIOD, LOG.mailbox), 50);
}

#[test]
fn unreadable_blocks_are_rewritten() {
    let records = create_log(140);
    let (server, peer) = (Server::create(&records), Server::create(&records));
    // The owner table, a block that two extents share, and the end of the file.
    for offset in [0, get_record_offset(64), get_record_offset(140) - 1] {
        server.disk.add_bad_range(PERIOD_FILE, offset..offset + 1);
    }
    assert!(server.read_log(&records).is_err_and(|error| error.is_corrupt()));
    assert_eq!(
        server.store.read_records(PERIOD, LOG.mailbox, 32..52).unwrap().unwrap(),
        records[32..52]
    );
    scrub(&server);
    assert!(repair_from(&server, &records, &[&peer]));
    assert_eq!(server.disk.count_bad_blocks(), 0);
    assert!(server.read_period_file() == peer.read_period_file());
}

#[test]
fn an_unreadable_block_erases_no_other_bytes() {
    let server = Server::create(&create_log(64));
    let start = get_record_offset(32) as usize;
    let size = 32 * RECORD_FRAME_SIZE as usize;
    let mut expected = server.read_period_file()[start..][..size].to_vec();
    expected[..start.next_multiple_of(4096) - start].fill(0);
    server.disk.add_bad_range(PERIOD_FILE, start as u64..start as u64 + 1);
    assert!(server.store.read_copy(get_extent(1), 64).unwrap().unwrap()[..size] == expected);
}

/// A store that is taken for damaged is rewritten or replaced.
#[test]
fn other_errors_of_the_operating_system_are_not_damage() {
    let records = create_log(64);
    let Server { store, disk, directory } = Server::create(&records);
    fs::write(directory.path().join("scrub"), "content").unwrap();
    disk.set_reads_failing(true);
    assert!(matches!(Scrubber::load(store.clone()), Err(Error::Io { .. })));
    assert!(matches!(store.append(PERIOD, LOG.mailbox, 64, &records), Err(Error::Io { .. })));
    assert!(matches!(store.read_records(PERIOD, LOG.mailbox, 0..64), Err(Error::Io { .. })));
    assert!(matches!(
        store.repair_extent(get_extent(0), &compute_head(&records), &[]),
        Err(Error::Io { .. })
    ));
    assert_eq!(store.get_damage_counts().found, 0);
    disk.set_reads_failing(false);
    drop(store);
    for name in [PERIOD_FILE, "snapshot-copy", "snapshot"] {
        fs::remove_file(directory.path().join(name)).unwrap();
        fs::create_dir(directory.path().join(name)).unwrap();
        assert!(
            matches!(Store::open(&directory), Err(Error::Io { path, .. }) if path.ends_with(name))
        );
    }
}

#[test]
fn a_truncated_period_file_is_repaired_and_the_next_snapshot_syncs_that() {
    let records = create_log(140);
    let peer = Server::create(&records);
    let server = Server::create(&records).restart(|directory| {
        let path = directory.join(PERIOD_FILE);
        fs::write(&path, &fs::read(&path).unwrap()[..get_record_offset(70) as usize]).unwrap();
    });
    scrub(&server);
    assert!(repair_from(&server, &records, &[&peer]));
    server.store.sync().unwrap();
    let image = tempdir().unwrap();
    server.disk.write_image(&image, PowerLoss::DropAll);
    assert!(fs::read(image.path().join(PERIOD_FILE)).unwrap() == peer.read_period_file());
}

#[test]
fn a_copy_is_bounded_for_any_arguments() {
    let (server, rng) = (Server::create(&create_log(140)), &mut StdRng::seed_from_u64(3));
    let mut cases = vec![(0, 0), (0, u64::MAX), (u32::MAX, 1 << 37), (0, (1 << 37) - 1)];
    cases.extend((0..500).map(|_| {
        (
            rng.random::<u32>() >> rng.random_range(0..32),
            rng.random::<u64>() >> rng.random_range(0..64),
        )
    }));
    for (index, length) in cases {
        let copy = server.store.read_copy(get_extent(index), length).unwrap();
        assert_eq!(copy.is_some(), u64::from(index) * 32 < length && length <= 1 << 37);
        assert!(copy.unwrap_or_default().len() <= MAX_COPY_SIZE);
    }
    let log = qcf_protocol::LogId { period: PERIOD + 1, mailbox: 0 };
    assert_eq!(server.store.read_copy(ExtentId { log, index: 0 }, 1).unwrap(), None);
    assert_eq!(server.store.get_damage_counts(), DamageCounts::default());
}

#[test]
fn a_deleted_period_needs_no_repair() {
    let records = create_log(10);
    let server = Server::create(&records);
    server.invert_byte(get_record_offset(0));
    assert!(server.read_log(&records).is_err());
    server.store.snapshot(PERIOD, b"").unwrap();
    assert_eq!(server.store.list_damaged_extents(), [get_extent(0)]);
    server.store.snapshot(PERIOD + 1, b"").unwrap();
    assert_eq!(server.store.list_damaged_extents(), []);
    assert!(server.store.repair_extent(get_extent(0), &compute_head(&records), &[]).unwrap());
}

/// 300 mailboxes of 4 interleaved extents fill one owner table and part of a second.
fn create_interleaved_server() -> Server {
    let (server, records) = (Server::create(&[]), create_log(100));
    for end in [20, 40, 70, 100] {
        (0..300)
            .for_each(|mailbox| server.store.append(PERIOD, mailbox, 0, &records[..end]).unwrap());
    }
    server.store.sync().unwrap();
    server
}

#[test]
fn opening_reconstructs_owner_tables_from_few_extents() {
    let mut server = create_interleaved_server();
    let expected = server.read_period_file();
    let second_table = OWNER_TABLE_SIZE + 1024 * EXTENT_SIZE;
    // The first flips name another mailbox, and the last a mailbox that does not exist.
    for offset in [0, 4 * 700, second_table + 4 * 10, second_table + 4 * 175 + 3] {
        let read_size = server.disk.get_counters().read_size;
        server = server.restart(|directory| flip_bit(&directory.join(PERIOD_FILE), offset));
        assert!(server.disk.get_counters().read_size - read_size < 8 * EXTENT_SIZE);
        assert_eq!(server.store.get_damage_counts().repaired, 1);
        let image = tempdir().unwrap();
        server.disk.write_image(&image, PowerLoss::DropAll);
        assert!(fs::read(image.path().join(PERIOD_FILE)).unwrap() == expected, "offset {offset}");
    }
    server.disk.add_bad_range(PERIOD_FILE, 0..1);
    server = server.restart(|_| ());
    assert!(server.read_period_file() == expected);
    // Two swapped entries leave every mailbox its number of extents.
    let swapped = [2u32, 1].map(u32::to_le_bytes);
    server = server
        .restart(|directory| overwrite(&directory.join(PERIOD_FILE), 4, swapped.as_flattened()));
    assert!(server.read_period_file() == expected);
    // The extent's second record identifies it.
    server.invert_byte(get_record_offset(0));
    server = server.restart(|directory| flip_bit(&directory.join(PERIOD_FILE), 0));
    server.invert_byte(get_record_offset(0));
    assert!(server.read_period_file() == expected);
}

#[test]
fn opening_an_intact_store_reads_no_record_and_rewrites_nothing() {
    let server = create_interleaved_server();
    let before = server.disk.get_counters();
    let after = server.restart(|_| ()).disk.get_counters();
    // Two snapshot files with 300 lengths each, and 1,200 owner table entries.
    assert!(after.read_size - before.read_size < 2 * 3700 + 4800);
    assert_eq!(after.write_count, before.write_count);
}

#[test]
fn either_snapshot_file_restores_the_other() {
    let records = create_log(64);
    let mut server = Server::create(&records);
    let expected = fs::read(server.directory.path().join("snapshot")).unwrap();
    for name in ["snapshot", "snapshot-copy"] {
        let path = server.directory.path().join(name);
        for offset in 0..expected.len() as u64 {
            server = server.restart(|_| flip_bit(&path, offset));
            assert_eq!(fs::read(&path).unwrap(), expected);
            assert_eq!(server.store.get_damage_counts().repaired, 1);
        }
        server = server.restart(|_| fs::remove_file(&path).unwrap());
        // A store of release 0.1 has no copy, which is not damage.
        assert_eq!(server.store.get_damage_counts().found, u64::from(name == "snapshot"));
        server.disk.add_bad_range(name, 0..1);
        server = server.restart(|_| ());
        assert_eq!(
            (fs::read(&path).unwrap(), server.disk.count_bad_blocks()),
            (expected.clone(), 0)
        );
    }
    server.read_log(&records).unwrap();
}

#[test]
fn damage_beyond_repair_is_corrupt_and_never_an_empty_store() {
    let cases: [(&[&str], Option<usize>); 4] = [
        (&["snapshot", "snapshot-copy"], None),
        (&["snapshot", "snapshot-copy"], Some(20)),
        (&[PERIOD_FILE], None),
        (&[PERIOD_FILE], Some(4)),
    ];
    for (names, size) in cases {
        let Server { store, directory, .. } = Server::create(&create_log(64));
        drop(store);
        for path in names.iter().map(|name| directory.path().join(name)) {
            match size {
                Some(size) => fs::write(&path, &fs::read(&path).unwrap()[..size]).unwrap(),
                None => fs::remove_file(path).unwrap(),
            }
        }
        assert!(Store::open(&directory).is_err_and(|error| error.is_corrupt()), "{names:?}");
    }
}

/// Erases the first `node_count` of the two node frames of each of `extents`.
fn erase_nodes(server: &Server, extents: Range<u64>, node_count: usize) {
    for extent in extents {
        let offset = get_record_offset(32 * extent) + 32 * RECORD_FRAME_SIZE;
        overwrite(&server.get_period_path(), offset, &vec![0; 36 * node_count]);
    }
}

#[test]
fn erased_nodes_are_computed_from_the_records_without_a_peer() {
    let records = create_log(300);
    for (extents, node_count) in [(0..2, 1), (2..6, 2), (0..9, 2)] {
        let server = Server::create(&records);
        let expected = server.read_period_file();
        erase_nodes(&server, extents.clone(), node_count);
        scrub(&server);
        assert!(repair_from(&server, &records, &[]), "{extents:?}");
        assert!(server.read_period_file() == expected, "{extents:?}");
    }
}

#[test]
fn a_peer_whose_nodes_are_erased_too_supplies_them_from_its_records() {
    let records = create_log(140);
    let (server, peer) = (Server::create(&records), Server::create(&records));
    [&server, &peer].into_iter().for_each(|server| erase_nodes(server, 0..4, 2));
    [3, 40, 70].into_iter().for_each(|position| server.invert_byte(get_record_offset(position)));
    scrub(&server);
    assert!(repair_from(&server, &records, &[&peer]));
    server.read_log(&records).unwrap();
}
