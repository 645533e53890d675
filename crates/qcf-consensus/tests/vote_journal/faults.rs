//! Disk faults between two runs, and under a running engine.

use std::{fs, thread, time::Duration};

use commonware_runtime::{Blob, Storage, WriteOptions};
use qcf_consensus::{
    ProcessContext,
    vote_journal::{JournalError, LostVotes, VoteJournal, inspect_journal},
};
use qcf_protocol::VoteSubject;

use crate::fixture::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    OneBit,
    TwoBits,
    Zeros,
    Garbage,
    Empty,
    Truncation,
    Removal,
    /// The file is intact, and from before the last vote.
    LostWrite,
}

const FAULTS: [Fault; 8] = {
    use Fault::*;
    [OneBit, TwoBits, Zeros, Garbage, Empty, Truncation, Removal, LostWrite]
};

fn inject_fault(keys: &Keys, name: &str, fault: Fault, earlier_image: &Image) {
    keys.damage_file(name, |content| match fault {
        Fault::OneBit => content[9] ^= 0b1,
        Fault::TwoBits => content[9] ^= 0b11,
        Fault::Zeros => content.fill(0),
        Fault::Garbage => content.fill(0xa5),
        Fault::Empty | Fault::Removal => content.clear(),
        Fault::Truncation => content.truncate(20),
        Fault::LostWrite => content.clone_from(&earlier_image[name]),
    });
    if fault == Fault::Removal {
        fs::remove_file(keys.get_path(name)).unwrap();
    }
}

#[test]
fn either_copy_alone_has_a_vote_when_it_is_sent() {
    // Without the first vote, the engine accepts the second proposal.
    assert_eq!(Keys::new().run_engine(2).unwrap().votes, [notarize(2), VoteSubject::Nullify]);
    let [image, _] = create_images();
    for name in PAIRS[0] {
        let keys = Keys::from_image(&[(name, image[name].clone())].into());
        assert_eq!(keys.run_engine(2).unwrap().votes, [VoteSubject::Nullify], "{name}");
    }
}

#[test]
fn fault_of_one_file_loses_nothing_and_a_start_repairs_it() {
    let [earlier_image, image] = create_images();
    let expected = Keys::from_image(&image).load_blob();
    assert!(expected != Keys::from_image(&earlier_image).load_blob());
    for (name, fault) in FILES.into_iter().flat_map(|name| FAULTS.map(|fault| (name, fault))) {
        let keys = Keys::from_image(&image);
        inject_fault(&keys, name, fault, &earlier_image);
        let list_faulty_files = || inspect_journal(&keys.get_path("votes")).unwrap().faulty_files;
        // A power loss leaves an outdated sequence file, and an upgrade none.
        let is_unchanged = fault == Fault::LostWrite && PAIRS[0].contains(&name);
        if !is_unchanged
            && (name != SEQUENCE || !matches!(fault, Fault::LostWrite | Fault::Removal))
        {
            assert_eq!(list_faulty_files(), [keys.get_path(name)], "{name}, {fault:?}");
        }
        assert!(keys.load_blob() == expected, "{name}, {fault:?}");
        assert!(list_faulty_files().is_empty(), "{name}, {fault:?}");
    }
}

/// It covers recheck-5 and resize-4: a lost write, and a file that is missing, empty, zeroed, outdated
/// or has two flipped bits.
#[test]
fn faults_of_two_files_lose_no_vote_unnoticed() {
    let [earlier_image, image] = create_images();
    let blob = Keys::from_image(&image).load_blob().unwrap();
    let list_later_files = |index| FILES[index + 1..].iter().map(move |&name| [FILES[index], name]);
    for names in (0..FILES.len()).flat_map(list_later_files) {
        for faults in FAULTS.into_iter().flat_map(|first| FAULTS.map(|second| [first, second])) {
            let keys = Keys::from_image(&image);
            (0..2)
                .for_each(|index| inject_fault(&keys, names[index], faults[index], &earlier_image));
            // Without the sequence file, nothing shows that a readable copy is current.
            let is_undecided = names[1] == SEQUENCE
                && !faults.contains(&Fault::LostWrite)
                && faults != [Fault::Removal; 2];
            let is_lost = (names == PAIRS[1] || is_undecided) && !faults.contains(&Fault::OneBit);
            let expected = if is_lost { Err(LostVotes::Any) } else { Ok(blob.clone()) };
            assert!(keys.load_blob() == expected, "{names:?}, {faults:?}");
        }
    }
}

#[test]
fn lost_write_is_noticed_if_the_other_copy_and_the_sequence_file_are_damaged() {
    let [earlier_image, image] = create_images();
    for (outdated_name, damaged_name) in [PAIRS[1].into(), (PAIRS[1][1], PAIRS[1][0])] {
        for fault in [Fault::Garbage, Fault::Zeros, Fault::Removal] {
            let keys = Keys::from_image(&image);
            inject_fault(&keys, outdated_name, Fault::LostWrite, &earlier_image);
            inject_fault(&keys, damaged_name, Fault::Garbage, &earlier_image);
            inject_fault(&keys, SEQUENCE, fault, &earlier_image);
            assert_eq!(keys.load_blob().err(), Some(LostVotes::Any), "{outdated_name}, {fault:?}");
        }
    }
}

/// The size is that of an outage of thousands of views. A power loss has torn the other copies.
#[test]
fn flipped_bit_in_the_only_copy_of_a_large_journal_is_corrected() {
    let (keys, blob) = (Keys::new(), vec![7; 4 << 20]);
    let write_blob = async |context: ProcessContext| {
        let (handle, _) = context.open(PARTITION, &1u64.to_be_bytes()).await.unwrap();
        handle.write_at(0, blob.clone(), WriteOptions::SYNC).await.unwrap();
    };
    ProcessContext::run(Some(keys.open_journal().unwrap().0), write_blob).unwrap();
    for flipped_name in [COPIES[0], COPIES[3]] {
        assert!(keys.load_blob() == Ok(blob.clone()));
        for torn_name in COPIES.into_iter().filter(|&name| name != flipped_name) {
            keys.damage_file(torn_name, |content| content[512..1024].fill(0));
        }
        keys.damage_file(flipped_name, |content| content[3 << 20] ^= 0x10);
        assert!(keys.load_blob() == Ok(blob.clone()), "{flipped_name}");
    }
}

#[test]
fn flipped_bit_anywhere_in_every_file_is_corrected() {
    let [_, image] = create_images();
    let expected = Keys::from_image(&image).load_blob();
    for offset in [0, 4, 12, 100, 512, PAGE_SIZE - 33, PAGE_SIZE - 6, PAGE_SIZE - 1] {
        let keys = Keys::from_image(&image);
        for name in FILES {
            keys.damage_file(name, |content| {
                content[offset % image[name].len()] ^= 1 << (offset % 8)
            });
        }
        assert!(keys.load_blob() == expected, "offset {offset}");
    }
}

#[test]
fn loss_is_reported_until_it_is_recorded_and_then_no_more() {
    let [_, image] = create_images();
    let damages: [fn(&Keys); 2] = [
        |keys| fs::remove_dir_all(keys.get_path("votes")).unwrap(),
        |keys| FILES.iter().for_each(|name| keys.damage_file(name, |content| content.fill(0))),
    ];
    for damage in damages {
        let keys = Keys::from_image(&image);
        damage(&keys);
        let cause = std::io::ErrorKind::StorageFull.into();
        let fail_to_record = |_| Err(JournalError::Io { path: "restore".into(), cause });
        assert!(VoteJournal::open(keys.acquire_lock(), fail_to_record).is_err());
        assert_eq!([keys.load_blob(), keys.load_blob()], [Err(LostVotes::Any), Ok(Vec::new())]);
    }
}

/// The sequence file is older, since it is written last. Each sector of the written pair is old or new.
/// One file of the other pair is damaged too.
#[test]
fn power_loss_in_any_write_of_a_vote_reports_no_loss() {
    let images @ [old, new] = &create_images();
    let blobs = images.each_ref().map(|image| Keys::from_image(image).load_blob());
    // The sectors after the first hold only padding and the checksum.
    let ranges = [0..0, 0..512, 512..PAGE_SIZE, 0..PAGE_SIZE];
    let range_pairs =
        ranges.iter().flat_map(|first| ranges.iter().map(move |second| [first, second]));
    for (new_ranges, damaged_name) in range_pairs.flat_map(|it| PAIRS[0].map(|name| (it, name))) {
        let keys = Keys::from_image(old);
        inject_fault(&keys, damaged_name, Fault::Garbage, old);
        for (name, range) in PAIRS[1].into_iter().zip(new_ranges) {
            keys.damage_file(name, |it| {
                it[range.clone()].copy_from_slice(&new[name][range.clone()])
            });
        }
        let is_written = new_ranges.contains(&&(0..PAGE_SIZE));
        assert!(
            keys.load_blob() == blobs[usize::from(is_written)],
            "{new_ranges:?}, {damaged_name}"
        );
    }
}

#[test]
fn later_engine_of_a_process_contradicts_no_vote_whatever_happens_to_the_files() {
    let run_case = |fault| {
        let keys = Keys::new();
        let inject_faults = |index| {
            for name in FILES.into_iter().filter(|_| index == 1) {
                inject_fault(&keys, name, fault, &Image::new());
            }
        };
        let runs = keys.run_engines(&[1, 2], inject_faults).unwrap();
        assert_eq!(runs[0].votes, [notarize(1), VoteSubject::Nullify]);
        assert_eq!(runs[1].votes, [VoteSubject::Nullify], "{fault:?}");
    };
    thread::scope(|scope| {
        for fault in [Fault::OneBit, Fault::Zeros, Fault::Removal] {
            scope.spawn(move || run_case(fault));
        }
    });
}

#[test]
fn files_that_are_removed_under_a_process_return_with_its_next_vote() {
    let keys = Keys::new();
    let remove_files =
        |_| FILES.iter().for_each(|name| fs::remove_file(keys.get_path(name)).unwrap());
    keys.run_engines(&[1], remove_files).unwrap();
    assert_eq!(keys.run_engine(2).unwrap().votes, [VoteSubject::Nullify]);
}

/// A read at offset 0 of that link fails with `EIO`, as a bad sector does.
#[cfg(target_os = "linux")]
#[test]
fn start_waits_for_unreadable_copies_and_then_reports_their_loss() {
    let [_, image] = create_images();
    for is_transient in [true, false] {
        let keys = Keys::from_image(&image);
        for name in COPIES {
            fs::rename(keys.get_path(name), keys.get_path("moved")).unwrap();
            std::os::unix::fs::symlink("/proc/self/mem", keys.get_path(name)).unwrap();
        }
        thread::scope(|scope| {
            if is_transient {
                scope.spawn(|| {
                    thread::sleep(Duration::from_secs(1));
                    fs::rename(keys.get_path("moved"), keys.get_path(COPIES[3])).unwrap();
                });
            }
            assert_eq!(keys.load_blob().is_ok_and(|blob| !blob.is_empty()), is_transient);
        });
        assert!(keys.load_blob().is_ok());
    }
}

#[test]
fn inaccessible_copy_fails_the_start_with_the_error_of_the_system() {
    let keys = Keys::new();
    fs::create_dir_all(keys.get_path(COPIES[1])).unwrap();
    let message = keys.run_engine(1).err().unwrap();
    assert!(message.contains("copy-1") && message.contains("os error"), "{message}");
}

#[test]
fn failed_write_of_any_copy_is_reported_and_no_vote_is_sent() {
    for name in COPIES {
        let keys = Keys::new();
        let replace_copy = |_| {
            fs::remove_file(keys.get_path(name)).unwrap();
            fs::create_dir(keys.get_path(name)).unwrap();
        };
        let message = keys.run_engines(&[1], replace_copy).err().unwrap();
        assert!(message.contains(name), "{message}");
    }
}
