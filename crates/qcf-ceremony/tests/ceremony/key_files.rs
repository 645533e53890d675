//! Damaged key files, and those of a later release.

use std::{fs, io::Write, path::PathBuf, thread};

use qcf_ceremony::{Error, KeyDirectory};
use qcf_crypto::hash::hash_parts;
use qcf_io::files::{DurableFile, PathKind};
use qcf_protocol::Roster;
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::fixture::*;

fn found_server() -> (Server, Roster, PathBuf) {
    let mut servers = create_servers(4);
    let (roster, server) = (run_founding(&servers).get_config().roster.clone(), servers.remove(0));
    let path = server.list_key_files().into_iter().find(|path| path.ends_with("roster.key"));
    (server, roster, path.unwrap())
}

#[test]
fn share_with_one_flipped_bit_is_used_kept_and_repaired() {
    let (server, roster, path) = found_server();
    let content = fs::read(&path).unwrap();
    let share = server.keys.load_roster_keys(&roster).unwrap().unwrap().share;
    // The version, the roster, the share and the checksum.
    for offset in [4, 100, content.len() - 40, content.len() - 1] {
        let mut damaged = content.clone();
        damaged[offset] ^= 0x10;
        fs::write(&path, damaged).unwrap();
        server.keys.erase_retired_keys(&roster).unwrap();
        assert_eq!(server.keys.load_roster_keys(&roster).unwrap().unwrap().share, share);
        assert_eq!(server.keys.list_damaged_files().unwrap(), std::slice::from_ref(&path));
        server.keys.repair_files().unwrap();
        assert_eq!(fs::read(&path).unwrap(), content);
    }
}

#[test]
fn shares_of_a_mixing_key_are_checked_and_repaired() {
    let directory = tempfile::tempdir().unwrap();
    let keys = KeyDirectory::create(directory.path()).unwrap();
    let (path, target) = (directory.path().join("mixing/7"), directory.path().join("target"));
    fs::create_dir(path.parent().unwrap()).unwrap();
    DurableFile::new(&path).write(&[7u8; 32]).unwrap();
    let mut content = fs::read(&path).unwrap();
    content[9] ^= 1;
    fs::write(&path, &content).unwrap();
    assert_eq!(keys.list_damaged_files().unwrap(), std::slice::from_ref(&path));
    keys.repair_files().unwrap();
    assert!(keys.list_damaged_files().unwrap().is_empty());

    keys.check_erasable().unwrap();
    fs::write(&target, "not a key file").unwrap();
    std::os::unix::fs::symlink(&target, path.with_file_name("8")).unwrap();
    assert_error(keys.check_erasable(), "the server cannot erase");
}

/// journal/bugs/fixed/operations/reserver-401.md
#[test]
fn unreadable_shares_of_a_mixing_key_fail_the_check_and_not_the_start() {
    for path in ["mixing", "mixing/7"] {
        let directory = tempfile::tempdir().unwrap();
        let (keys, path) =
            (KeyDirectory::create(directory.path()).unwrap(), directory.path().join(path));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        // Root cannot open a link to itself either.
        std::os::unix::fs::symlink(&path, &path).unwrap();
        assert!(keys.list_damaged_files().is_err());
        keys.repair_files().unwrap();
    }
}

#[test]
fn unreadable_share_is_refused_by_its_cause_and_stays_until_a_later_roster() {
    let (server, roster, path) = found_server();
    let content = fs::read(&path).unwrap();
    let mut later = content[..content.len() - 32].to_vec();
    later[4] = 2;
    later.extend(hash_parts(&[&later]).0);
    let damaged = [&content[..100], &[0x55; 8], &content[108..]].concat();
    for (bytes, cause) in [(later, "format version 2"), (damaged, "the checksum does not match")] {
        fs::write(&path, &bytes).unwrap();
        assert_error(server.keys.load_roster_keys(&roster), cause);
        let _ = server.keys.erase_retired_keys(&roster);
        server.keys.repair_files().unwrap();
        assert_eq!(fs::read(&path).unwrap(), bytes, "{cause}");
    }
    server.keys.erase_retired_keys(&Roster { version: 1, ..roster }).unwrap();
    assert!(!path.try_exists().unwrap());
}

/// Reading the start of a process's memory fails with `EIO`, as a bad sector does.
#[cfg(target_os = "linux")]
#[test]
fn share_on_a_bad_sector_counts_as_damaged() {
    let (server, roster, path) = found_server();
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
    assert!(matches!(server.keys.load_roster_keys(&roster), Err(Error::InvalidFile { .. })));
    server.keys.erase_retired_keys(&roster).unwrap();
    assert!(path.try_is_symlink().unwrap());
}

/// Each intact read is of a FIFO, which the next file has replaced before that read ends.
#[test]
fn share_that_becomes_unreadable_during_an_erasure_is_kept() {
    let (server, roster, path) = found_server();
    let content = fs::read(&path).unwrap();
    for intact_read_count in 1..=2 {
        let mut files =
            Vec::from_iter((0..=intact_read_count).map(|it| server.get_path(&format!("{it}"))));
        fs::write(&files[0], "damaged").unwrap();
        files[1..].iter().for_each(|file| mkfifoat(CWD, file, Mode::RUSR | Mode::WUSR).unwrap());
        fs::rename(files.pop().unwrap(), &path).unwrap();
        let (fifo_path, content) = (path.clone(), content.clone());
        let writer = thread::spawn(move || {
            while let Some(next) = files.pop() {
                let mut fifo = fs::File::options().write(true).open(&fifo_path).unwrap();
                fs::rename(next, &fifo_path).unwrap();
                fifo.write_all(&content).unwrap();
            }
        });
        server.keys.erase_retired_keys(&roster).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"damaged");
        writer.join().unwrap();
    }
}

/// The order of a directory's entries depends on the file system, so one of many fails the erasure.
#[test]
fn failed_erasure_of_an_expired_reshare_keeps_its_terms_for_the_next() {
    let servers = create_servers(4);
    let network = run_founding(&servers);
    let mut file = propose_roster(&network, &servers).unwrap();
    add_approvals(&mut file, &network, &servers);
    crate::reshare::run_reshare(&network, &file, &servers);
    let server = &servers[0];
    let terms = server.list_key_files().into_iter().find(|path| path.ends_with("terms")).unwrap();
    let half_path = PathBuf::from_iter(vec!["x".repeat(250); 9]);
    for index in 0..16 {
        // Even root cannot name a path of over 4,096 bytes. A failure that needs a child process would
        // let the child hold the listeners of concurrent tests until its exec.
        let (path, tail) = (terms.with_file_name(index.to_string()), server.get_path("tail"));
        [&path, &tail].iter().for_each(|root| fs::create_dir_all(root.join(&half_path)).unwrap());
        fs::rename(tail, path.join(&half_path)).unwrap();
        let result = server.keys.erase_abandoned_keys(network.get_config(), u64::MAX);
        fs::remove_dir_all(path).unwrap();
        assert!(result.is_err() && terms.try_exists().unwrap(), "file {index}");
    }
    fs::write(&terms, [0; 85]).unwrap();
    for name in ["roster.key", "signing.key", "terms-copy"] {
        let _ = fs::remove_file(terms.with_file_name(name));
    }
    server.keys.erase_abandoned_keys(network.get_config(), 0).unwrap();
    assert!(!terms.parent().unwrap().try_exists().unwrap());
}

#[test]
fn linked_share_is_erased_with_its_roster_and_not_through_a_copied_link() {
    let (server, roster, path) = found_server();
    let target = server.get_path("linked-share");
    fs::rename(&path, &target).unwrap();
    let copied_link = path.parent().unwrap().with_file_name("1-copy").join("roster.key");
    fs::create_dir(copied_link.parent().unwrap()).unwrap();
    for link in [&path, &copied_link] {
        std::os::unix::fs::symlink(&target, link).unwrap();
    }
    let handle = fs::File::open(&target).unwrap();
    let hidden_path = server.get_path("hidden");
    fs::rename(path.parent().unwrap(), &hidden_path).unwrap();
    let later_roster = Roster { version: 2, ..roster.clone() };
    server.keys.erase_retired_keys(&later_roster).unwrap();
    fs::rename(hidden_path, path.parent().unwrap()).unwrap();
    assert!(
        !copied_link.try_is_symlink().unwrap()
            && server.keys.load_roster_keys(&roster).unwrap().is_some()
    );

    server.keys.erase_retired_keys(&later_roster).unwrap();
    let content = qcf_io::files::read_bytes(handle, 1 << 20).unwrap();
    assert!(content.iter().all(|&byte| byte == 0), "the target still holds the share");
}
