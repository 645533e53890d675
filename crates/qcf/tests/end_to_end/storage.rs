//! Servers whose disk fills up or returns damaged data.

use std::fs;

use qcf::cluster::{Program, ServerState};

use crate::harness::{TestCluster, wait_until};

const ADDRESS: &str = "ada@example.org";

/// A limit on the size of files fails writes as a full disk does, and needs no privilege.
#[test]
fn a_server_stops_on_a_full_disk_and_resumes_with_room() {
    let cluster = TestCluster::launch(4);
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
fn a_server_refills_a_corrupt_store_from_its_peers() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(ADDRESS);
    source.send(ADDRESS, "before the damage");
    cluster.kill_servers(&[3]);
    let data_directory = cluster.load_server_config(3).unwrap().data_directory;
    for name in ["mailboxes/snapshot", "blocks/segment-0000000000"] {
        let mut content = fs::read(data_directory.join(name)).unwrap();
        content[12] ^= 1;
        fs::write(data_directory.join(name), content).unwrap();
    }

    cluster.start_server(3).unwrap();
    cluster.wait_for_server(3, ServerState::Active);
    let log = fs::read_to_string(cluster.get_server(3).unwrap().get_log_file()).unwrap();
    assert!(log.contains("snapshot is corrupt"), "{log}");
    cluster.kill_servers(&[0]);
    source.send(ADDRESS, "with its vote");
    assert_eq!(reporter.fetch_notes(), ["before the damage", "with its vote"]);
}
