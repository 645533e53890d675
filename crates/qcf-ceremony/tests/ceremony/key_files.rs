//! Damaged key files, and those of a later release.

use std::{fs, path::PathBuf};

use qcf_crypto::hash::hash_parts;
use qcf_protocol::Roster;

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
    assert!(!path.exists());
}
