//! The journal of releases up to 0.3. The end-to-end tests upgrade those that the releases wrote.

use std::{collections::BTreeMap, fs};

use commonware_cryptography::Crc32;
use qcf_consensus::vote_journal::LostVotes;
use qcf_io::files::list_directory;
use qcf_protocol::{VoteSubject, codec::encode};

use crate::fixture::*;

const VIEW_FILE: &str = "votes/v1-epoch-0/0000000000000001";
const RECORD_FILE: &str = "votes/synced-sizes";
const SLOT_OFFSETS: [usize; 2] = [PAGE_SIZE - 12, PAGE_SIZE - 6];
const LOST_VIEW: LostVotes = LostVotes::UpTo { epoch: 0, view: 1 };

/// Returns the page with a notarize vote, and with a nullify vote too.
fn create_pages() -> [Vec<u8>; 2] {
    create_images().map(|image| Keys::from_image(&image).load_blob().unwrap())
}

fn get_payload_size(page: &[u8]) -> usize {
    let sizes = SLOT_OFFSETS.map(|offset| u16::from_be_bytes([page[offset], page[offset + 1]]));
    sizes[0].max(sizes[1]).into()
}

/// The files of views 1 to `view_count` hold `page`. Releases before 0.3 wrote no record.
fn create_journal(page: &[u8], view_count: u64, synced_size: Option<usize>) -> Keys {
    let (keys, mut header) = (Keys::new(), b"CWIK\x00\x01\x00\x00".to_vec());
    header.extend(Crc32::checksum(&header).to_be_bytes());
    header.resize(PAGE_SIZE, 0);
    for view in 1..=view_count {
        keys.write_file(&format!("votes/{PARTITION}/{view:016x}"), &[&header, page].concat());
    }
    if let Some(size) = synced_size {
        let sizes = BTreeMap::from_iter((1..=view_count).map(|view| (view, size as u64)));
        let content = encode(&(PARTITION, sizes));
        let mut record = encode(&(Crc32::checksum(&content), content));
        record.resize(record.len().next_multiple_of(PAGE_SIZE), 0);
        keys.write_file(RECORD_FILE, &record);
    }
    keys
}

#[test]
fn votes_are_imported_and_their_files_removed() {
    let [page, _] = create_pages();
    for synced_size in [None, Some(get_payload_size(&page))] {
        let keys = create_journal(&page, 1, synced_size);
        assert_eq!(keys.run_engine(2).unwrap().votes, [VoteSubject::Nullify]);
        let expected = ["votes/.hold", "votes/journal"].map(|name| keys.get_path(name));
        assert_eq!(list_directory(&keys.get_path("votes")).unwrap(), expected);
    }
}

#[test]
fn flipped_bit_in_any_byte_that_the_engine_reads_is_corrected() {
    let [_, page] = create_pages();
    let offsets = (0..16).chain(PAGE_SIZE..PAGE_SIZE + get_payload_size(&page));
    for offset in offsets.chain(2 * PAGE_SIZE - 12..2 * PAGE_SIZE) {
        let keys = create_journal(&page, 1, Some(get_payload_size(&page)));
        keys.damage_file(VIEW_FILE, |content| content[offset] ^= 1 << (offset % 8));
        keys.damage_file(RECORD_FILE, |content| content[offset % 48] ^= 1 << (offset % 8));
        assert!(keys.load_blob() == Ok(page.clone()), "offset {offset}");
    }
}

#[test]
fn damaged_page_loses_its_view() {
    let [_, page] = create_pages();
    let damages: [fn(&mut [u8]); 4] = [
        |page| page[9] ^= 0b111,
        |page| page[PAGE_SIZE - 4] ^= 0xa5,
        // The size then claims sectors of zeros.
        |page| page[SLOT_OFFSETS[1]] ^= 0b110,
        |page| [0..8, PAGE_SIZE - 512..PAGE_SIZE].into_iter().for_each(|range| page[range].fill(0)),
    ];
    for (index, damage) in damages.into_iter().enumerate() {
        let keys = create_journal(&page, 1, None);
        keys.damage_file(VIEW_FILE, |content| damage(&mut content[PAGE_SIZE..]));
        assert_eq!(keys.load_blob(), Err(LOST_VIEW), "damage {index}");
        // The engine accepts what remains.
        assert_eq!(keys.run_engine(1).unwrap().votes.last(), Some(&VoteSubject::Nullify));
    }
}

#[test]
fn file_that_is_missing_or_lacks_a_synced_write_loses_its_view() {
    let [_, page] = create_pages();
    let damages: [fn(&Keys); 5] = [
        |keys| fs::remove_file(keys.get_path(VIEW_FILE)).unwrap(),
        |keys| fs::remove_dir_all(keys.get_path("votes/v1-epoch-0")).unwrap(),
        |keys| keys.damage_file(VIEW_FILE, Vec::clear),
        |keys| keys.damage_file(VIEW_FILE, |content| content[PAGE_SIZE..].fill(0)),
        |keys| keys.damage_file(VIEW_FILE, |content| content[2 * PAGE_SIZE - 6..].fill(0)),
    ];
    for (index, damage) in damages.into_iter().enumerate() {
        let keys = create_journal(&page, 1, Some(get_payload_size(&page)));
        damage(&keys);
        assert_eq!(keys.load_blob(), Err(LOST_VIEW), "damage {index}");
    }
}

#[test]
fn record_with_damage_that_no_crash_explains_hides_no_lost_write() {
    let [_, page] = create_pages();
    let damages: [fn(&mut Vec<u8>); 3] = [
        |content| content.fill(0xa5),
        |content| content[4] ^= 0b11,
        |content| content.truncate(20),
    ];
    for (index, damage) in damages.into_iter().enumerate() {
        for view_count in [1, 40] {
            let keys = create_journal(&page, view_count, Some(get_payload_size(&page)));
            keys.damage_file(VIEW_FILE, |content| content[PAGE_SIZE..].fill(0));
            keys.damage_file(RECORD_FILE, damage);
            assert_eq!(keys.load_blob(), Err(LostVotes::Any), "damage {index}, {view_count} views");
        }
    }
}

/// That can happen on all servers at once, so a restore mark would stop the network.
#[test]
fn record_after_a_power_loss_or_a_full_disk_marks_no_server() {
    let [_, page] = create_pages();
    let damages: [fn(&mut Vec<u8>); 4] = [
        |content| content.fill(0),
        |content| content[..512].fill(0),
        |content| content[512..].fill(0),
        Vec::clear,
    ];
    for (index, damage) in damages.into_iter().enumerate() {
        let keys = create_journal(&page, 40, Some(get_payload_size(&page)));
        keys.damage_file(RECORD_FILE, damage);
        assert!(keys.load_blob() == Ok(page.clone()), "damage {index}");
    }
}

/// Replaces the file with one whose reads fail with EIO.
#[cfg(target_os = "linux")]
fn create_bad_sector(keys: &Keys, name: &str) {
    fs::remove_file(keys.get_path(name)).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", keys.get_path(name)).unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn bad_sector_is_reported_as_a_loss_once() {
    let [_, page] = &create_pages();
    // Each start waits 10 s for the sector.
    std::thread::scope(|scope| {
        for (name, expected) in [(RECORD_FILE, LostVotes::Any), (VIEW_FILE, LOST_VIEW)] {
            scope.spawn(move || {
                let keys = create_journal(page, 1, Some(get_payload_size(page)));
                create_bad_sector(&keys, name);
                assert_eq!([(); 2].map(|()| keys.load_blob().err()), [Some(expected), None]);
            });
        }
    });
}

#[cfg(target_os = "linux")]
#[test]
fn file_that_is_unreadable_for_a_second_loses_no_vote() {
    let [_, page] = create_pages();
    let keys = create_journal(&page, 1, Some(get_payload_size(&page)));
    fs::copy(keys.get_path(VIEW_FILE), keys.get_path("intact")).unwrap();
    create_bad_sector(&keys, VIEW_FILE);
    std::thread::scope(|scope| {
        let start = scope.spawn(|| keys.load_blob());
        std::thread::sleep(std::time::Duration::from_secs(1));
        fs::rename(keys.get_path("intact"), keys.get_path(VIEW_FILE)).unwrap();
        assert!(start.join().unwrap() == Ok(page));
    });
}

/// A power loss can leave the record as it was two epochs ago. No server signs in that epoch again.
#[test]
fn record_of_a_removed_epoch_loses_no_view_of_a_later_one() {
    let [_, page] = create_pages();
    let keys = create_journal(&page, 1, Some(get_payload_size(&page)));
    fs::rename(keys.get_path("votes/v1-epoch-0"), keys.get_path("votes/v1-epoch-2")).unwrap();
    assert_eq!(keys.open_journal().unwrap().1, None);
}

/// The files of 0.3 cannot tell these two faults from a power loss in the first vote. See
/// `journal/bugs/open/server/recheck-5.md`.
#[test]
#[should_panic(expected = "the damaged record hid the lost write")]
fn zeroed_record_hides_no_lost_write() {
    check_damaged_record_hides_no_lost_write(1, |content| content.fill(0));
}

/// One checksum cannot tell this damage from a torn write. See `journal/bugs/open/server/resize-4.md`.
#[test]
#[should_panic(expected = "the damaged record hid the lost write")]
fn two_flipped_bits_in_a_record_of_over_one_sector_hide_no_lost_write() {
    check_damaged_record_hides_no_lost_write(40, |content| content[512] ^= 0b11);
}

#[test]
fn flipped_bit_in_the_second_sector_of_the_record_hides_no_lost_write() {
    check_damaged_record_hides_no_lost_write(40, |content| content[512] ^= 0b1);
}

fn check_damaged_record_hides_no_lost_write(view_count: u64, damage: fn(&mut Vec<u8>)) {
    let [_, page] = create_pages();
    let keys = create_journal(&page, view_count, Some(get_payload_size(&page)));
    keys.damage_file(VIEW_FILE, |content| content[PAGE_SIZE..].fill(0));
    keys.damage_file(RECORD_FILE, damage);
    assert!(keys.load_blob().is_err(), "the damaged record hid the lost write");
}

#[test]
fn votes_of_a_downgrade_are_imported_beside_the_earlier_copies() {
    let ([image, _], [_, page]) = (create_images(), create_pages());
    let keys = create_journal(&page, 1, Some(get_payload_size(&page)));
    image.iter().for_each(|(name, content)| keys.write_file(name, content));
    for _ in 0..2 {
        assert!(keys.load_blob() == Ok(page.clone()));
    }
}

/// A crash can interrupt the removal of the imported files, and a power loss can undo a part of it.
#[test]
fn remaining_files_of_an_import_replace_no_vote_and_mark_no_server() {
    let ([_, image], [old_page, page]) = (create_images(), create_pages());
    let keys = create_journal(&old_page, 2, Some(get_payload_size(&old_page)));
    fs::remove_file(keys.get_path("votes/v1-epoch-0/0000000000000002")).unwrap();
    image.iter().for_each(|(name, content)| keys.write_file(name, content));
    assert!(keys.load_blob() == Ok(page));
}

#[test]
fn last_lost_view_of_a_signer_stays_lost() {
    let keys = Keys::new();
    let views = [("9-lost", 70), ("10-lost", 3), ("10-lost", 17), ("10-follower-lost", 90)];
    for (suffix, view) in views {
        keys.write_file(&format!("votes/v1-epoch-{suffix}/{view:016x}"), b"");
    }
    assert_eq!(keys.load_blob(), Err(LostVotes::UpTo { epoch: 10, view: 17 }));
}

#[test]
fn page_that_a_power_loss_tore_costs_no_view() {
    let [old_page, page] = create_pages();
    let (old_size, size) = (get_payload_size(&old_page), get_payload_size(&page));
    for unwritten in [old_size..size, SLOT_OFFSETS[1]..PAGE_SIZE, PAGE_SIZE - 512..PAGE_SIZE] {
        let keys = create_journal(&page, 1, Some(old_size));
        keys.damage_file(VIEW_FILE, |content| content[PAGE_SIZE..][unwritten.clone()].fill(0));
        assert_eq!(keys.run_engine(2).unwrap().votes, [VoteSubject::Nullify], "{unwritten:?}");
    }
}

#[test]
fn foreign_file_stays_and_stops_nothing() {
    let keys = Keys::new();
    keys.write_file("votes/v1-epoch-0/notes.txt", b"kept");
    assert_eq!(keys.load_blob(), Ok(Vec::new()));
    assert_eq!(fs::read(keys.get_path("votes/v1-epoch-0/notes.txt")).unwrap(), b"kept");
}
