//! Servers whose disk fills up or returns damaged data.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use qcf::{
    admin_client::fetch_text,
    cluster::{Program, ServerState},
};
use serde_json::Value;

use crate::{
    founding::build_command,
    harness::{QcfCommand, TestCluster, wait_until},
};

const ADDRESS: &str = "ada@example.org";

/// A limit on the size of files fails writes as a full disk does, and needs no privilege.
#[test]
fn a_server_stops_on_a_full_disk_and_resumes_with_room() {
    // The cover of one batch exceeds the limit below.
    let cluster = TestCluster::launch_with(4, |spec| {
        spec.slot_settings.cover_per_mailbox_per_hour = 8 * 3600
    });
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(ADDRESS);
    cluster.kill_servers(&[3]);
    let server = cluster.get_server(3).unwrap();
    let script = r#"trap "" XFSZ; ulimit -f 48; exec "$0" server run "$@""#;
    server.spawn(&Program::new("sh", &["-c", script, env!("CARGO_BIN_EXE_qcf")])).unwrap();
    source.send(ADDRESS, "while the disk fills");
    wait_until("server 3 exits", || !server.is_running().unwrap());
    let log = fs::read_to_string(server.get_log_file()).unwrap();
    assert!(log.contains("I/O error on") && log.contains("File too large"), "{log}");

    cluster.start_server(3).unwrap();
    cluster.wait_for_server(3, ServerState::Active);
    cluster.kill_servers(&[0]);
    source.send(ADDRESS, "with its vote");
    assert_eq!(reporter.fetch_notes(), ["while the disk fills", "with its vote"]);
}

#[test]
fn a_server_refills_a_store_that_it_cannot_open_from_its_peers() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(ADDRESS);
    source.send(ADDRESS, "before the damage");
    cluster.kill_servers(&[3]);
    for path in list_files(&cluster, 3, "") {
        fs::write(path, "damaged").unwrap();
    }

    cluster.start_server(3).unwrap();
    cluster.wait_for_server(3, ServerState::Active);
    let log = fs::read_to_string(cluster.get_server(3).unwrap().get_log_file()).unwrap();
    assert!(log.contains("snapshot is corrupt"), "{log}");
    cluster.kill_servers(&[0]);
    source.send(ADDRESS, "with its vote");
    assert_eq!(reporter.fetch_notes(), ["before the damage", "with its vote"]);
}

#[test]
fn damage_on_every_server_heals_while_they_run_and_when_they_start() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(ADDRESS);
    let notes = ["first", "second", "third"];
    notes.iter().for_each(|note| _ = source.send(ADDRESS, note));
    let segments: Vec<_> = (0..4).flat_map(|i| list_files(&cluster, i, "segment")).collect();
    wait_until("the snapshots hold the records", || {
        !segments.iter().any(|path| path.try_exists().unwrap())
    });
    let get_count = |index: usize, name: &str| {
        let status = fetch_text(cluster.get_topology().servers[index].admin, "/status").unwrap();
        serde_json::from_str::<Value>(&status).unwrap()["storage"][name].as_u64().unwrap()
    };

    // The mailbox's first extent has at least four records, and each server loses another one.
    // No checksum corrects a whole byte, so each repair needs a peer's copy.
    let mailbox = source.run(&["address", ADDRESS]).expect_json(0)["mailbox"].as_u64().unwrap();
    let flip_record = |index: usize| {
        let path = &list_files(&cluster, index, "period")[0];
        flip_bits(path, find_extent_offset(path, mailbox) + 332 * index as u64 + 100, u8::MAX);
    };
    (0..4).for_each(flip_record);
    assert_eq!(reporter.fetch_notes(), notes);
    wait_until("every server is repaired", || (0..4).all(|i| get_count(i, "repairs_total") == 1));

    // No peer has the file either.
    cluster.get_server(0).unwrap().pause().unwrap();
    (0..4).for_each(|index| fs::remove_file(&list_files(&cluster, index, "period")[0]).unwrap());
    let check = QcfCommand::new(&["server", "check"]);
    let check = check.with_option("--config", cluster.get_server(0).unwrap().get_config_file());
    check.run_json().expect_error(1, "period-0 is corrupt: the file is missing");
    cluster.get_server(0).unwrap().resume().unwrap();
    wait_until("every file is restored", || (0..4).all(|i| get_count(i, "repairs_total") == 2));

    // With that record, a bit in the snapshot, an owner table or the block log.
    for (prefix, offset) in [("snapshot", 40), ("period", 0), ("segment", 10)] {
        cluster.kill_servers(&[0, 1, 2, 3]);
        for index in 0..4 {
            flip_record(index);
            flip_bits(&list_files(&cluster, index, prefix)[0], offset + index as u64, 1);
            cluster.start_server(index).unwrap();
        }
        for index in 0..4 {
            cluster.wait_for_server(index, ServerState::Active);
            let names = ["repairs_total", "block_log_damage_total"];
            wait_until(prefix, || {
                names.map(|name| get_count(index, name)).iter().sum::<u64>() == 2
            });
        }
        source.send(ADDRESS, prefix);
        assert_eq!(reporter.fetch_notes(), [prefix]);
    }
}

#[test]
fn a_server_that_is_marked_as_restored_votes_only_after_a_block_of_the_others() {
    let cluster = TestCluster::launch(4);
    let config_file = cluster.get_server(3).unwrap().get_config_file();
    let mark_restored = || {
        QcfCommand::new(&["server", "mark-restored"])
            .with_option("--config", &config_file)
            .run_json()
    };
    mark_restored().expect_error(1, "the server is running");
    cluster.kill_servers(&[2, 3]);
    mark_restored().expect_json(0);
    check_server_waits_for_a_block(&cluster);
}

#[test]
fn a_server_without_both_copies_of_its_votes_votes_only_after_a_block_of_the_others() {
    let cluster = TestCluster::launch(4);
    let path = cluster.load_server_config(3).unwrap().key_directory.join("votes");
    cluster.kill_servers(&[2, 3]);
    fs::remove_dir_all(path).unwrap();
    check_server_waits_for_a_block(&cluster);
}

#[test]
fn check_fails_for_a_damaged_journal_and_only_for_inaccessible_entries_of_the_server() {
    let cluster = TestCluster::launch(4);
    let config = cluster.load_server_config(3).unwrap();
    let (data, votes) = (config.data_directory, config.key_directory.join("votes"));
    cluster.kill_servers(&[3]);
    // A symbolic link to itself is inaccessible even to root.
    let create_link = |path: PathBuf| std::os::unix::fs::symlink(&path, &path).unwrap();
    let expect_checks = |expected: [(&str, Option<&str>); 2]| {
        let output = build_command(
            cluster.get_layout().get_root(),
            "server check --config server-3/config.toml",
        )
        .run_json();
        let report = output.expect_json(1);
        for (name, expected_error) in expected {
            let checks = report["checks"].as_array().unwrap();
            let check = checks.iter().find(|check| check["name"] == name).unwrap();
            assert_eq!(check["result"] == "failed", expected_error.is_some(), "{check}");
            assert!(check.to_string().contains(expected_error.unwrap_or_default()), "{check}");
        }
    };
    for name in ["mailboxes/lost+found", "index/lost+found", "mailboxes/snapshot.bak"] {
        create_link(data.join(name));
    }
    let copy_paths =
        ["copy-0", "copy-1", "copy-2", "copy-3"].map(|name| votes.join("journal").join(name));
    let copies = copy_paths.each_ref().map(|path| fs::read(path).unwrap());
    copy_paths.iter().for_each(|path| fs::write(path, [0xa5; 512]).unwrap());
    expect_checks([("disk", None), ("vote_journal", Some("marks itself as restored"))]);

    copy_paths.iter().zip(copies).for_each(|(path, copy)| fs::write(path, copy).unwrap());
    create_link(data.join("damaged"));
    expect_checks([("disk", Some("damaged; check its owner")), ("vote_journal", None)]);

    create_link(data.join("blocks/segment-0000000099"));
    create_link(votes.join("v1-epoch-9"));
    expect_checks([
        ("disk", Some("segment-0000000099; check its owner")),
        ("vote_journal", Some("v1-epoch-9; check its owner")),
    ]);
}

/// Starts the stopped servers 3 and 2. Server 3 must not complete the quorum before 2 has returned.
fn check_server_waits_for_a_block(cluster: &TestCluster) {
    cluster.start_server(3).unwrap();
    // It serves stale reads from the moment at which an unmarked server would vote.
    wait_until("server 3 has noticed the stall", || {
        let status = fetch_text(cluster.get_topology().servers[3].admin, "/status");
        let status = serde_json::from_str::<Value>(&status.unwrap_or_default()).unwrap_or_default();
        status["is_serving"] == true && status["peers_heard"] == 2
    });
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert_eq!(cluster.get_status().unwrap().servers[3].state, ServerState::Recovering);

    cluster.start_server(2).unwrap();
    cluster.wait_for_server(3, ServerState::Active);
    cluster.kill_servers(&[0]);
    cluster.create_client("source").send(ADDRESS, "with its vote");
}

/// Returns the sorted paths of the data files of server `index` whose names start with `prefix`.
fn list_files(cluster: &TestCluster, index: usize, prefix: &str) -> Vec<PathBuf> {
    let directory = cluster.load_server_config(index).unwrap().data_directory;
    let entries = ["blocks", "mailboxes"].map(|name| fs::read_dir(directory.join(name)).unwrap());
    let mut paths: Vec<_> = entries.into_iter().flatten().map(|e| e.unwrap().path()).collect();
    paths.retain(|path| path.file_name().unwrap().to_str().unwrap().starts_with(prefix));
    paths.sort();
    paths
}

/// Returns the offset of the first extent of `mailbox`. Another mailbox's cover may precede it.
fn find_extent_offset(period_path: &Path, mailbox: u64) -> u64 {
    const OWNER_TABLE_SIZE: usize = 4096;
    const EXTENT_SIZE: usize = 10_696;
    let content = fs::read(period_path).unwrap();
    let (owners, _) = content[..OWNER_TABLE_SIZE].as_chunks();
    let index = owners.iter().position(|&owner| u64::from(u32::from_le_bytes(owner)) == mailbox);
    (OWNER_TABLE_SIZE + index.unwrap() * EXTENT_SIZE) as u64
}

fn flip_bits(path: &Path, offset: u64, mask: u8) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ mask], offset).unwrap();
}
