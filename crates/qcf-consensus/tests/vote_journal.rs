//! An engine whose journal, in real files, is damaged between two runs.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use commonware_runtime::{
    Blob, Clock, Runner as _, Storage, Supervisor,
    tokio::{Config, Runner},
};
use qcf_consensus::{
    Channel, Engine, EngineConfig, EngineEvent, PeerKey, PeerSender, ProcessContext, Timeouts,
    VoteRouting,
    leaders::{LeaderSchedule, Penalties},
    vote_journal::{
        Damage, JournalError, JournalLock, discard_damaged_record, find_damage, repair_damage,
    },
    votes::{decode_vote, encode_vote},
};
use qcf_protocol::{Digest, Roster, VoteSubject, testing::TestNetwork};
use tokio::{sync::mpsc, time::timeout};

const PAGE_SIZE: usize = 4096;
/// The engine nullifies after 4 of these.
const ROUND_TRIP: Duration = Duration::from_millis(250);

#[test]
fn flipped_bit_in_any_byte_that_the_engine_reads_is_corrected() {
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(run_engine(directory.path(), 1), Ok(vec![notarize(1), VoteSubject::Nullify]));
    assert_eq!(find_damage(directory.path()).unwrap(), []);
    let path = get_journal_file(directory.path());
    let original = fs::read(&path).unwrap();
    let used_size = original[PAGE_SIZE..2 * PAGE_SIZE - 12].iter().rposition(|&byte| byte != 0);
    let offsets = (0..16).chain(PAGE_SIZE - 1..=PAGE_SIZE + used_size.unwrap());
    for offset in offsets.chain(2 * PAGE_SIZE - 12..2 * PAGE_SIZE) {
        let is_slot = offset >= 2 * PAGE_SIZE - 12;
        for bit in (0..8).filter(|&bit| is_slot || bit == offset % 8) {
            damage_file(&path, |content| content[offset] ^= 1 << bit);
            let expected = [Damage { path: path.clone(), view: 1, is_correctable: true }];
            assert_eq!(repair_damage(directory.path()).unwrap(), expected, "offset {offset}");
            assert!(fs::read(&path).unwrap() == original, "offset {offset}");
        }
    }
}

#[test]
fn engine_never_contradicts_a_vote_in_a_damaged_page() {
    // Without the first vote, the engine accepts the second proposal.
    let empty_directory = tempfile::tempdir().unwrap();
    assert_eq!(run_engine(empty_directory.path(), 2), Ok(vec![notarize(2), VoteSubject::Nullify]));
    // The bits to flip in the first vote, whether the journal is repaired before the engine starts,
    // and the later votes.
    let cases = [
        (0b1, false, vec![VoteSubject::Nullify]),
        (0b111, false, vec![]),
        (0b1, true, vec![VoteSubject::Nullify]),
        (0b111, true, vec![]),
    ];
    for (mask, is_repaired, expected) in cases {
        let directory = tempfile::tempdir().unwrap();
        assert_eq!(run_engine(directory.path(), 1).unwrap()[0], notarize(1));
        damage_file(&get_journal_file(directory.path()), |content| content[PAGE_SIZE + 9] ^= mask);
        // The second start finds the page truncated.
        for _ in 0..if expected.is_empty() { 2 } else { 1 } {
            if is_repaired {
                repair_damage(directory.path()).unwrap();
            }
            assert_eq!(run_engine(directory.path(), 2).as_ref(), Ok(&expected), "mask {mask}");
        }
    }
}

#[test]
fn later_engine_of_a_process_contradicts_no_vote_whatever_happens_to_the_journal() {
    let damages: [fn(&Path); 5] = [
        |path| damage_file(path, |content| content[PAGE_SIZE + 20] ^= 1),
        |path| damage_file(path, |content| content[3] ^= 1),
        |path| damage_file(path, |content| content[PAGE_SIZE..].fill(0)),
        |path| fs::remove_file(path).unwrap(),
        |path| fs::remove_dir_all(path.parent().unwrap()).unwrap(),
    ];
    for (index, damage) in damages.into_iter().enumerate() {
        let directory = tempfile::tempdir().unwrap();
        let votes = run_engines(directory.path(), &[1, 2], damage).unwrap();
        assert_eq!(votes[0], [notarize(1), VoteSubject::Nullify]);
        assert!(!votes[1].contains(&notarize(2)), "damage {index}");
        // The second engine writes a lost file anew, so the next start could not notice the loss.
        let is_view_lost = directory.path().join("v1-epoch-0-lost/0000000000000001").exists();
        assert_eq!(is_view_lost, index >= 2, "damage {index}");
    }
}

#[test]
fn file_that_is_missing_or_lacks_a_synced_write_loses_its_view() {
    let damages: [fn(&Path); 5] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::remove_dir_all(path.parent().unwrap()).unwrap(),
        |path| damage_file(path, Vec::clear),
        |path| damage_file(path, |content| content[PAGE_SIZE..].fill(0)),
        |path| damage_file(path, |content| content[2 * PAGE_SIZE - 6..].fill(0)),
    ];
    let run_case = |(index, damage): (usize, fn(&Path))| {
        let directory = tempfile::tempdir().unwrap();
        run_engine(directory.path(), 1).unwrap();
        let path = get_journal_file(directory.path());
        damage(&path);
        let expected = [Damage { path, view: 1, is_correctable: false }];
        assert_eq!(find_damage(directory.path()).unwrap(), expected, "damage {index}");
        assert_eq!(repair_damage(directory.path()).unwrap(), expected, "damage {index}");
        assert_eq!(run_engine(directory.path(), 2), Ok(vec![]), "damage {index}");
        fs::remove_dir_all(directory.path().join("v1-epoch-0-lost")).unwrap();
        assert_eq!(repair_damage(directory.path()).unwrap(), [], "damage {index}");
    };
    std::thread::scope(|scope| {
        damages.into_iter().enumerate().for_each(|case| _ = scope.spawn(move || run_case(case)));
    });
}

#[test]
fn missing_file_loses_its_view_unless_the_engine_can_have_pruned_it() {
    let directory = tempfile::tempdir().unwrap();
    run_engine(directory.path(), 1).unwrap();
    write_synced_files(directory.path(), 2..=20, &create_finalized_file());
    // Each repair keeps the record of the other files.
    for (removed_views, expected) in [(1..=5, vec![4, 5]), (20..=20, vec![20]), (9..=9, vec![9])] {
        for view in removed_views {
            fs::remove_file(directory.path().join(format!("v1-epoch-0/{view:016x}"))).unwrap();
        }
        let damage = repair_damage(directory.path()).unwrap();
        assert_eq!(Vec::from_iter(damage.iter().map(|it| it.view)), expected);
    }
}

/// The engine prunes only below a finalization.
#[test]
fn missing_files_lose_their_views_after_many_views_without_a_finalization() {
    let directory = tempfile::tempdir().unwrap();
    run_engine(directory.path(), 1).unwrap();
    let content = fs::read(get_journal_file(directory.path())).unwrap();
    write_synced_files(directory.path(), 2..=40, &content);
    for view in 1..=3 {
        fs::remove_file(directory.path().join(format!("v1-epoch-0/{view:016x}"))).unwrap();
    }
    let damage = repair_damage(directory.path()).unwrap();
    assert_eq!(Vec::from_iter(damage.iter().map(|it| it.view)), [1, 2, 3]);
}

#[test]
fn missing_or_truncated_file_loses_its_view_when_the_record_exceeds_a_page() {
    let directory = tempfile::tempdir().unwrap();
    run_engine(directory.path(), 1).unwrap();
    let content = fs::read(get_journal_file(directory.path())).unwrap();
    write_synced_files(directory.path(), 2..=300, &content);
    let get_path = |view: u64| directory.path().join(format!("v1-epoch-0/{view:016x}"));
    fs::remove_file(get_path(1)).unwrap();
    damage_file(&get_path(7), |content| content.truncate(PAGE_SIZE));
    fs::remove_file(get_path(300)).unwrap();
    let damage = repair_damage(directory.path()).unwrap();
    assert_eq!(Vec::from_iter(damage.iter().map(|it| it.view)), [1, 7, 300]);

    // The record shrinks at the next pruning, even if it lists older files that are already removed.
    (2..299).for_each(|view| fs::remove_file(get_path(view)).unwrap());
    let lock = JournalLock::try_acquire(directory.path()).unwrap().unwrap();
    let prune_file = async |context: ProcessContext| {
        context.remove("v1-epoch-0", Some(&299u64.to_be_bytes())).await.unwrap()
    };
    ProcessContext::run(&lock, prune_file).unwrap();
    assert_eq!(fs::read(directory.path().join("synced-sizes")).unwrap().len(), PAGE_SIZE);
    assert_eq!(find_damage(directory.path()).unwrap(), []);
}

#[test]
fn missing_file_loses_its_view_at_a_start_after_a_run_without_keys() {
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(run_engine(directory.path(), 1).unwrap()[0], notarize(1));
    let path = get_journal_file(directory.path());
    let content = fs::read(&path).unwrap();
    write_partition_files(directory.path(), "v1-epoch-0-follower", 1..=1, &content);
    fs::remove_file(&path).unwrap();
    let expected = [Damage { path, view: 1, is_correctable: false }];
    assert_eq!(repair_damage(directory.path()).unwrap(), expected);
    assert_eq!(run_engine(directory.path(), 2), Ok(vec![]));
}

/// An engine that stops between a write and its sync leaves a descriptor, which is synced when it is
/// closed. A server whose data is behind also runs the engine of an ended epoch again.
#[test]
fn missing_file_loses_its_view_after_a_sync_in_an_earlier_epoch() {
    let source_directory = tempfile::tempdir().unwrap();
    run_engine(source_directory.path(), 1).unwrap();
    let content = fs::read(get_journal_file(source_directory.path())).unwrap();
    let list_lost_views = |is_restarted: bool| {
        let directory = tempfile::tempdir().unwrap();
        let write_files = async |context: ProcessContext| {
            for (epoch, view) in (1..=40u64).map(|view| (10, view)).chain([(9, 1)]).rev() {
                let partition = format!("v1-epoch-{epoch}");
                let (blob, _) = context.open(&partition, &view.to_be_bytes()).await.unwrap();
                blob.write_at(0, content[PAGE_SIZE..].to_vec(), Default::default()).await.unwrap();
                if epoch == 10 || is_restarted {
                    blob.sync().await.unwrap();
                }
            }
        };
        let lock = JournalLock::try_acquire(directory.path()).unwrap().unwrap();
        ProcessContext::run(&lock, write_files).unwrap();
        drop(lock);
        if is_restarted {
            write_partition_files(directory.path(), "v1-epoch-9", 2..=2, &content);
        }
        fs::remove_file(directory.path().join(format!("v1-epoch-10/{:016x}", 40))).unwrap();
        Vec::from_iter(repair_damage(directory.path()).unwrap().iter().map(|it| it.view))
    };
    assert_eq!([false, true].map(list_lost_views), [[40], [40]]);
}

/// No `repair_damage` precedes the engine that starts once missing keys have become readable.
#[test]
fn missing_file_or_partition_loses_its_view_at_the_start_of_an_engine() {
    for is_partition_removed in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        assert_eq!(run_engine(directory.path(), 1).unwrap()[0], notarize(1));
        fs::remove_file(get_journal_file(directory.path())).unwrap();
        if is_partition_removed {
            fs::remove_dir(directory.path().join("v1-epoch-0")).unwrap();
        }
        assert_eq!(run_engine(directory.path(), 2), Ok(vec![]), "{is_partition_removed}");
    }
}

#[test]
fn missing_file_loses_its_view_if_the_record_was_unreadable_at_the_start() {
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(run_engine(directory.path(), 1).unwrap()[0], notarize(1));
    let record_path = directory.path().join("synced-sizes");
    let record = fs::read(&record_path).unwrap();
    fs::write(&record_path, "").unwrap();
    fs::remove_file(get_journal_file(directory.path())).unwrap();
    let lock = JournalLock::try_acquire(directory.path()).unwrap().unwrap();
    let list_files = async |context: ProcessContext| {
        fs::write(&record_path, record).unwrap();
        context.scan("v1-epoch-0").await.unwrap();
        assert_eq!(context.scan("v1-epoch-0-lost").await.unwrap_or_default(), [1u64.to_be_bytes()]);
    };
    ProcessContext::run(&lock, list_files).unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn engine_waits_for_a_record_that_is_unreadable_for_a_second() {
    let directory = create_journal_with_lost_write();
    let [path, moved_path] = ["synced-sizes", "moved"].map(|name| directory.path().join(name));
    make_record_unreadable(directory.path());
    let lock = JournalLock::try_acquire(directory.path()).unwrap().unwrap();
    let list_files = async |context: ProcessContext| {
        let path = path.clone();
        std::thread::spawn(move || {
            std::thread::sleep(Duration::from_secs(1));
            fs::rename(moved_path, path).unwrap();
        });
        context.scan("v1-epoch-0").await.unwrap();
    };
    ProcessContext::run(&lock, list_files).unwrap();
    drop(lock);
    // The first sync after the listing would replace the record.
    fs::remove_file(&path).unwrap();
    let votes = run_engine(directory.path(), 2).unwrap();
    assert!(!votes.contains(&notarize(2)), "the server signed twice");
}

#[cfg(target_os = "linux")]
#[test]
fn record_that_stays_unreadable_marks_the_server_as_restored_once() {
    let directory = create_journal_with_lost_write();
    make_record_unreadable(directory.path());
    assert_eq!([(); 2].map(|()| is_marked_at_start(directory.path())), [true, false]);
}

#[test]
fn damaged_record_stops_an_engine_and_stays_until_the_server_is_marked_as_restored() {
    let damages: [fn(&mut Vec<u8>); 4] = [
        |content| content[0] ^= 0b11,
        // The size then exceeds a sector.
        |content| content[5] ^= 0b110,
        |content| content.fill(0xa5),
        |content| content.truncate(20),
    ];
    for (index, damage) in damages.into_iter().enumerate() {
        let directory = create_journal_with_lost_write();
        damage_file(&directory.path().join("synced-sizes"), damage);
        let message = run_engine(directory.path(), 2).unwrap_err();
        assert!(message.contains("cannot read synced-sizes"), "damage {index}: {message}");
        let fail_to_mark = || Err(JournalError::ForeignFile { path: "restore".into() });
        assert!(discard_damaged_record(directory.path(), fail_to_mark).is_err(), "damage {index}");
        let marks = [(); 2].map(|()| is_marked_at_start(directory.path()));
        assert_eq!(marks, [true, false], "damage {index}");
    }
}

#[test]
fn flipped_bit_of_the_record_marks_no_server_and_hides_no_loss() {
    let directory = create_journal_with_lost_write();
    let path = directory.path().join("synced-sizes");
    for bit in 0..8 * 64 {
        damage_file(&path, |content| content[bit / 8] ^= 1 << (bit % 8));
        assert!(!is_marked_at_start(directory.path()), "bit {bit}");
        assert_eq!(find_damage(directory.path()).unwrap().len(), 1, "bit {bit}");
        damage_file(&path, |content| content[bit / 8] ^= 1 << (bit % 8));
    }
}

/// Each sector holds one of its earlier contents, and the file has one of its earlier sizes.
#[test]
fn record_after_a_power_loss_or_a_full_disk_marks_no_server() {
    let directory = tempfile::tempdir().unwrap();
    assert!(!is_marked_at_start(directory.path()));
    run_engine(directory.path(), 1).unwrap();
    let content = fs::read(get_journal_file(directory.path())).unwrap();
    let path = directory.path().join("synced-sizes");
    let mut versions = vec![vec![0; PAGE_SIZE], fs::read(&path).unwrap()];
    // The record of 31 views is the first to exceed a sector.
    for views in [2..=30, 31..=31, 32..=70] {
        write_synced_files(directory.path(), views, &content);
        versions.push(fs::read(&path).unwrap());
    }
    for (first_index, first) in versions.iter().enumerate() {
        for (rest_index, rest) in versions.iter().enumerate() {
            for size in [0, 1024, PAGE_SIZE] {
                fs::write(&path, &[&first[..512], &rest[512..]].concat()[..size]).unwrap();
                let case = (first_index, rest_index, size);
                assert!(!is_marked_at_start(directory.path()), "{case:?}");
                assert_eq!(find_damage(directory.path()).unwrap(), [], "{case:?}");
            }
        }
    }
    assert!(run_engine(directory.path(), 2).is_ok());
}

/// A block that a write to the record's own name allocates may hold stale data after a power loss.
#[test]
fn first_content_of_the_record_replaces_an_empty_file_and_later_ones_overwrite_it() {
    let directory = tempfile::tempdir().unwrap();
    let [path, empty_link, record_link] =
        ["synced-sizes", "empty", "record"].map(|name| directory.path().join(name));
    fs::write(&path, "").unwrap();
    fs::hard_link(&path, &empty_link).unwrap();
    // A crash may leave the temporary file.
    fs::write(directory.path().join(".synced-sizes.new"), [0xa5; 2 * PAGE_SIZE]).unwrap();
    run_engine(directory.path(), 1).unwrap();
    assert!(fs::read(&empty_link).unwrap().is_empty(), "the first content was written in place");
    let first_record = fs::read(&path).unwrap();
    assert_eq!(first_record.len(), PAGE_SIZE);

    fs::hard_link(&path, &record_link).unwrap();
    let content = fs::read(get_journal_file(directory.path())).unwrap();
    write_synced_files(directory.path(), 2..=2, &content);
    assert!(fs::read(&record_link).unwrap() != first_record);
    assert!(!is_marked_at_start(directory.path()));
}

#[test]
fn flipped_bit_in_the_second_sector_of_the_record_hides_no_loss() {
    check_damaged_large_record_hides_no_loss(0b1);
}

/// The open part of resize-4. One checksum cannot tell this damage from a torn write.
#[test]
#[should_panic(expected = "the damaged record hid the lost write")]
fn two_flipped_bits_in_a_record_of_over_one_sector_hide_no_loss() {
    check_damaged_large_record_hides_no_loss(0b11);
}

/// Flips the bits of `bit_mask` at offset 512 of a record of 40 views, whose last has lost its writes.
fn check_damaged_large_record_hides_no_loss(bit_mask: u8) {
    let directory = tempfile::tempdir().unwrap();
    run_engine(directory.path(), 1).unwrap();
    let path = get_journal_file(directory.path());
    write_synced_files(directory.path(), 2..=40, &fs::read(&path).unwrap());
    damage_file(&path.with_file_name(format!("{:016x}", 40)), |it| it[PAGE_SIZE..].fill(0));
    assert_eq!(find_damage(directory.path()).unwrap().len(), 1);
    damage_file(&directory.path().join("synced-sizes"), |content| content[512] ^= bit_mask);
    assert!(
        is_marked_at_start(directory.path()) || find_damage(directory.path()).unwrap().len() == 1,
        "the damaged record hid the lost write"
    );
}

/// A link to a directory stands for a file of another owner, which root could write.
#[test]
fn temporary_record_that_cannot_be_opened_stops_no_engine() {
    let directory = tempfile::tempdir().unwrap();
    let target = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(&target, directory.path().join(".synced-sizes.new")).unwrap();
    run_engine(directory.path(), 1).unwrap();
    assert_eq!(fs::read(directory.path().join("synced-sizes")).unwrap().len(), PAGE_SIZE);
}

/// The open part of recheck-5. A power loss in the first write of the first vote leaves the same files.
#[test]
#[should_panic(expected = "the server signed twice")]
fn missing_write_loses_its_view_if_the_record_is_zeroed_too() {
    let directory = create_journal_with_lost_write();
    damage_file(&directory.path().join("synced-sizes"), |content| content.fill(0));
    if !is_marked_at_start(directory.path()) {
        let votes = run_engine(directory.path(), 2).unwrap();
        assert!(!votes.contains(&notarize(2)), "the server signed twice");
    }
}

/// Returns the directory of an engine that has voted, and whose file has then lost its writes.
fn create_journal_with_lost_write() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(run_engine(directory.path(), 1).unwrap()[0], notarize(1));
    damage_file(&get_journal_file(directory.path()), |content| content[PAGE_SIZE..].fill(0));
    directory
}

/// Renames the record to `moved`, and leaves a file whose reads at offset 0 fail with EIO.
#[cfg(target_os = "linux")]
fn make_record_unreadable(directory: &Path) {
    fs::rename(directory.join("synced-sizes"), directory.join("moved")).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", directory.join("synced-sizes")).unwrap();
}

fn is_marked_at_start(directory: &Path) -> bool {
    let mut is_marked = false;
    let mark_restored = || {
        is_marked = true;
        Ok::<_, JournalError>(())
    };
    discard_damaged_record(directory, mark_restored).unwrap();
    is_marked
}

/// A power loss can leave the record as it was two changes ago.
#[test]
fn record_of_a_removed_epoch_loses_no_view() {
    let directory = tempfile::tempdir().unwrap();
    run_engine(directory.path(), 1).unwrap();
    fs::rename(directory.path().join("v1-epoch-0"), directory.path().join("v1-epoch-1")).unwrap();
    assert_eq!(repair_damage(directory.path()).unwrap(), []);
}

/// The engine leaves a page that has one valid slot as it is.
#[test]
fn damage_beside_a_valid_slot_loses_its_view_only_until_the_operator_deletes_it() {
    let run_case = |case_index: usize| {
        let directory = tempfile::tempdir().unwrap();
        run_engine(directory.path(), 1).unwrap();
        damage_file(&get_journal_file(directory.path()), |content| {
            let slots = &content[2 * PAGE_SIZE - 12..];
            let end = PAGE_SIZE + usize::from(u16::from_be_bytes([slots[6], slots[7]]));
            // The last entry, and the checksum of each slot.
            let offset = [end - 8, 2 * PAGE_SIZE - 10, 2 * PAGE_SIZE - 4][case_index];
            content[offset..][..4].iter_mut().for_each(|byte| *byte ^= 0xa5);
        });
        assert!(!repair_damage(directory.path()).unwrap()[0].is_correctable);
        assert!(!run_engine(directory.path(), 2).unwrap().contains(&notarize(2)));
        fs::remove_dir_all(directory.path().join("v1-epoch-0-lost")).unwrap();
        assert_eq!(repair_damage(directory.path()).unwrap(), [], "case {case_index}");
        // The notarize vote, which the valid slot covers, is kept.
        assert_eq!(run_engine(directory.path(), 2), Ok(vec![VoteSubject::Nullify]));
    };
    std::thread::scope(|scope| (0..3).for_each(|index| _ = scope.spawn(move || run_case(index))));
}

#[test]
fn page_that_a_power_loss_tore_costs_no_view() {
    let directory = tempfile::tempdir().unwrap();
    run_engine(directory.path(), 1).unwrap();
    let path = get_journal_file(directory.path());
    let original = fs::read(&path).unwrap();
    // The notarize vote wrote the first slot, and the nullify vote the second.
    let slot_offsets = [2 * PAGE_SIZE - 12, 2 * PAGE_SIZE - 6];
    let [old_end, new_end] = slot_offsets.map(|offset| {
        PAGE_SIZE + usize::from(u16::from_be_bytes([original[offset], original[offset + 1]]))
    });
    // The sync of a torn write has not ended, so the record is that of the notarize vote's sync.
    let (earlier_directory, mut earlier) = (tempfile::tempdir().unwrap(), original.clone());
    earlier[old_end..new_end].fill(0);
    earlier[slot_offsets[1]..].fill(0);
    write_synced_files(earlier_directory.path(), 1..=1, &earlier);
    let earlier_record = fs::read(earlier_directory.path().join("synced-sizes")).unwrap();
    // The bytes that did not reach the disk, and the later votes.
    let cases = [
        (old_end..new_end, vec![VoteSubject::Nullify]),
        (slot_offsets[1]..2 * PAGE_SIZE, vec![VoteSubject::Nullify]),
    ];
    for (unwritten, expected) in cases {
        fs::write(&path, &original).unwrap();
        damage_file(&path, |content| content[unwritten.clone()].fill(0));
        fs::write(directory.path().join("synced-sizes"), &earlier_record).unwrap();
        assert_eq!(repair_damage(directory.path()).unwrap(), [], "{unwritten:?}");
        assert_eq!(run_engine(directory.path(), 2), Ok(expected), "{unwritten:?}");
    }

    // A damaged size also claims sectors of zeros.
    fs::write(&path, &original).unwrap();
    damage_file(&path, |content| content[slot_offsets[1]] ^= 0b110);
    assert!(!find_damage(directory.path()).unwrap()[0].is_correctable);
}

#[test]
fn page_without_its_last_sector_keeps_its_votes_or_loses_its_view() {
    // The bytes of the payload that are also zeros, and the later votes.
    for (erased, expected) in [(0..0, vec![VoteSubject::Nullify]), (0..8, vec![])] {
        let directory = tempfile::tempdir().unwrap();
        assert_eq!(run_engine(directory.path(), 1).unwrap()[0], notarize(1));
        damage_file(&get_journal_file(directory.path()), |content| {
            content[2 * PAGE_SIZE - 512..].fill(0);
            content[PAGE_SIZE..][erased.clone()].fill(0);
        });
        let damage = repair_damage(directory.path()).unwrap();
        assert_eq!(run_engine(directory.path(), 2), Ok(expected), "{erased:?}");
        assert_eq!(damage[0].is_correctable, erased.is_empty());
    }
}

#[test]
fn storage_failure_is_reported_and_no_vote_is_sent() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("v1-epoch-0"), "not a directory").unwrap();
    assert!(run_engine(directory.path(), 1).is_err());
}

#[test]
fn failed_read_is_reported_with_the_error_of_the_system() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir_all(get_journal_file(directory.path())).unwrap();
    let message = run_engine(directory.path(), 1).unwrap_err();
    assert!(message.contains("0000000000000001") && message.contains("os error"), "{message}");
}

#[test]
fn storage_has_the_results_and_the_files_of_the_library() {
    async fn run_operations(storage: impl Storage) -> Vec<String> {
        let mut results = Vec::new();
        let mut record = |result: &dyn std::fmt::Debug| results.push(format!("{result:?}"));
        record(&storage.scan("a").await);
        record(&storage.remove("a", None).await);
        for name in [[1], [2], [1]] {
            let (blob, size) = storage.open("a", &name).await.unwrap();
            record(&(size, storage.open("a", &name).await.err()));
            blob.write_at(size, b"synced".to_vec(), Default::default()).await.unwrap();
            drop(blob.start_sync().await);
            blob.resize(size + 4).await.unwrap();
            for offset in [0, size / 2] {
                let result = blob.read_at(offset, 4, Default::default()).await;
                record(&result.map(|buffers| buffers.coalesce().as_ref().to_vec()));
                let result = blob.read_at_buf(offset, 4, vec![7; 9], Default::default()).await;
                record(&result.map(|buffers| buffers.coalesce().as_ref().to_vec()));
            }
        }
        let _removed_blob = storage.open("a", &[2]).await.unwrap();
        record(&storage.remove("a", Some(&[2])).await);
        record(&storage.remove("a", Some(&[2])).await);
        record(&storage.scan("a").await);
        record(&storage.open("a", &[2]).await.map(|(_, size)| size));
        results
    }
    let [own, library] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let lock = JournalLock::try_acquire(own.path()).unwrap().unwrap();
    let expected =
        Runner::new(Config::new().with_storage_directory(library.path())).start(run_operations);
    assert_eq!(ProcessContext::run(&lock, run_operations).unwrap(), expected);
    assert!(
        fs::read(own.path().join("a/01")).unwrap()
            == fs::read(library.path().join("a/01")).unwrap()
    );
}

/// A failed fsync leaves a vote readable and unwritten, and a later fsync alone would skip it. A
/// server on a full disk runs no engine, and on a copy-on-write file system cannot overwrite a file.
#[test]
fn first_open_writes_each_file_again_and_a_start_with_a_scan_writes_none() {
    let directory = tempfile::tempdir().unwrap();
    run_engine(directory.path(), 1).unwrap();
    let path = get_journal_file(directory.path());
    let (file, original) = (fs::File::open(&path).unwrap(), fs::read(&path).unwrap());
    file.set_modified(UNIX_EPOCH).unwrap();
    let lock = JournalLock::try_acquire(directory.path()).unwrap().unwrap();
    ProcessContext::run(&lock, async |context| context.scan("v1-epoch-0").await).unwrap().unwrap();
    assert_eq!(file.metadata().unwrap().modified().unwrap(), UNIX_EPOCH);
    ProcessContext::run(&lock, async |context| context.open("other", &[1]).await.map(drop))
        .unwrap()
        .unwrap();
    assert!(file.metadata().unwrap().modified().unwrap() > UNIX_EPOCH);
    assert!(fs::read(&path).unwrap() == original);
}

/// The engine keeps the file of each view since its last finalization.
#[cfg(target_os = "linux")]
#[test]
fn files_of_many_views_hold_few_descriptors() {
    use commonware_runtime::{Blob, ReadOptions, Storage, WriteOptions};

    let directory = tempfile::tempdir().unwrap();
    let lock = JournalLock::try_acquire(directory.path()).unwrap().unwrap();
    let use_files = async |context: ProcessContext| {
        let mut blobs = Vec::new();
        for name in (0..200).map(u64::to_be_bytes) {
            let (blob, _) = context.open("v1-epoch-0", &name).await.unwrap();
            blob.write_at(0, name.to_vec(), WriteOptions::SYNC).await.unwrap();
            blobs.push((blob, name));
        }
        for (blob, name) in &blobs {
            let content = blob.read_at(0, name.len(), ReadOptions::default()).await.unwrap();
            assert_eq!(content.coalesce().as_ref(), name);
        }
        let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
        let paths = descriptors.flat_map(|entry| fs::read_link(entry.path()));
        let count = paths.filter(|path| path.starts_with(directory.path())).count();
        assert!((1..100).contains(&count), "{count} descriptors");
    };
    ProcessContext::run(&lock, use_files).unwrap();
}

#[test]
fn foreign_file_is_named() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("v1-epoch-0")).unwrap();
    fs::write(directory.path().join("v1-epoch-0/notes.txt"), "").unwrap();
    let message = find_damage(directory.path()).unwrap_err().to_string();
    assert!(message.contains("notes.txt is not a file of the vote journal"), "{message}");
}

struct VoteRecorder(mpsc::UnboundedSender<VoteSubject>);

impl PeerSender for VoteRecorder {
    fn send(&self, channel: Channel, _: &[PeerKey], bytes: Bytes) {
        if channel == Channel::Votes {
            let _ = self.0.send(decode_vote(&bytes).unwrap().subject);
        }
    }

    fn track_roster(&self, _: &Roster) {}

    fn block_peer(&self, _: &PeerKey) {}
}

fn notarize(block: u8) -> VoteSubject {
    VoteSubject::Notarize { parent_view: 0, block: Digest([block; 32]) }
}

fn get_journal_file(directory: &Path) -> PathBuf {
    directory.join("v1-epoch-0/0000000000000001")
}

/// Writes `content`, which includes the header, as the file of each of `views`, and syncs it.
fn write_synced_files(directory: &Path, views: std::ops::RangeInclusive<u64>, content: &[u8]) {
    write_partition_files(directory, "v1-epoch-0", views, content);
}

fn write_partition_files(
    directory: &Path,
    partition: &str,
    views: std::ops::RangeInclusive<u64>,
    content: &[u8],
) {
    let lock = JournalLock::try_acquire(directory).unwrap().unwrap();
    let write_files = async |context: ProcessContext| {
        for name in views.map(u64::to_be_bytes) {
            let (blob, _) = context.open(partition, &name).await.unwrap();
            blob.write_at(0, content[PAGE_SIZE..].to_vec(), Default::default()).await.unwrap();
            blob.sync().await.unwrap();
        }
    };
    ProcessContext::run(&lock, write_files).unwrap();
}

/// Returns the content of a file that holds a finalization.
fn create_finalized_file() -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let finalize = VoteSubject::Finalize { parent_view: 0, block: Digest([1; 32]) };
    run_engines_with_votes(directory.path(), &[1], |_| (), &[notarize(1), finalize]).unwrap();
    fs::read(get_journal_file(directory.path())).unwrap()
}

fn damage_file(path: &Path, damage: impl FnOnce(&mut Vec<u8>)) {
    let mut content = fs::read(path).unwrap();
    damage(&mut content);
    fs::write(path, content).unwrap();
}

/// Runs a voter to which the leader of view 1 proposes `block`. Returns its votes up to its nullify
/// vote, or the failure of its storage.
fn run_engine(directory: &Path, block: u8) -> Result<Vec<VoteSubject>, String> {
    run_engines(directory, &[block], |_| ()).map(|mut votes| votes.remove(0))
}

/// Like [`run_engine`], with one engine of the same process for each of `blocks`. `damage` gets the
/// file of view 1 between two engines.
fn run_engines(
    directory: &Path,
    blocks: &[u8],
    damage: fn(&Path),
) -> Result<Vec<Vec<VoteSubject>>, String> {
    run_engines_with_votes(directory, blocks, damage, &[])
}

/// Like [`run_engines`], and every peer casts `peer_votes` in view 1.
fn run_engines_with_votes(
    directory: &Path,
    blocks: &[u8],
    damage: fn(&Path),
    peer_votes: &[VoteSubject],
) -> Result<Vec<Vec<VoteSubject>>, String> {
    let keys = TestNetwork::new(4, 2, 1);
    let (network, seed) =
        (Arc::new(keys.network.clone()), keys.network.get_config().compute_digest());
    let leader = LeaderSchedule { seed, server_count: 4 }.get_leader(&Penalties::default(), 1);
    let get_key = |index| keys.servers[usize::from(index)].signing_key.clone();
    let voter = (leader + 1) % 4;
    let create_config = |sender| EngineConfig {
        network: network.clone(),
        signer: Some((voter, get_key(voter))),
        first_signable_view: Some(0),
        floor: (Digest([0; 32]), None),
        disconnected_peers: Vec::new(),
        penalties: Penalties::default(),
        routing: VoteRouting::default(),
        timeouts: Timeouts { round_trip: ROUND_TRIP },
        timeout_factor: 1,
        peer_sender: Arc::new(VoteRecorder(sender)),
    };
    let lock = JournalLock::try_acquire(directory).unwrap().unwrap();
    ProcessContext::run(&lock, async |context| {
        let (mut predecessor, mut results) = (None, Vec::new());
        for &block in blocks {
            if predecessor.is_some() {
                damage(&get_journal_file(directory));
            }
            let (sender, mut sent_votes) = mpsc::unbounded_channel();
            let context = context.child("engine").with_attribute("block", block);
            let now = context.current();
            let engine = Engine::start(context, create_config(sender), predecessor.take());
            let engine = predecessor.insert(engine);
            // These displace the leader's first proposal, which would expose its second.
            for view in (100..104).filter(|_| !results.is_empty()) {
                let (network, key) = (network.clone(), get_key(leader));
                let vote = encode_vote(network, leader, &key, view, VoteSubject::Nullify);
                engine.deliver(Channel::Votes, leader, &vote, now);
            }
            let proposal =
                encode_vote(network.clone(), leader, &get_key(leader), 1, notarize(block));
            engine.deliver(Channel::Votes, leader, &proposal, now);
            for &subject in peer_votes {
                for peer in (0..4).filter(|&peer| peer != voter) {
                    let vote = encode_vote(network.clone(), peer, &get_key(peer), 1, subject);
                    engine.deliver(Channel::Votes, peer, &vote, now);
                }
            }
            let mut votes = Vec::new();
            let collect_votes = async {
                while votes.last() != Some(&VoteSubject::Nullify) {
                    tokio::select! {
                        vote = sent_votes.recv() => votes.extend(vote),
                        event = engine.receive_event() => {
                            if let EngineEvent::Verify { reply, .. } = event.unwrap() {
                                let _ = reply.send(true);
                            }
                        }
                    }
                }
            };
            let _ = timeout(16 * ROUND_TRIP, collect_votes).await;
            results.push(votes);
        }
        results
    })
    .map_err(|error| error.to_string())
}
