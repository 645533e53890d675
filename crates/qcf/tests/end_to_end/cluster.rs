//! `qcf cluster` and `qcf demo`.

mod server_mixing;
mod upgrade;

use std::{
    fs,
    net::TcpListener,
    path::Path,
    process::{Child, Stdio},
};

use qcf::cluster::{Cluster, Layout, Process, ServerState, count_running};
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{ClusterSlot, QcfCommand, TestCluster, wait_until};

/// 4 servers, 3 relays and the mail sink.
const PROCESS_COUNT: usize = 8;

#[test]
fn up_serves_and_a_stopped_cluster_restarts_with_its_network() {
    let slot = ClusterSlot::acquire(4);
    let base_port = slot.get_base_port().to_string();
    let up = ["up", "--servers", "4", "--users", "4000", "--base-port", &base_port];
    slot.run_cluster_command(&up).expect_json(0);

    let status = slot.run_cluster_command(&["status"]).expect_json(0);
    assert!(status["leader"].as_u64().unwrap() < 4);
    for (index, server) in status["servers"].as_array().unwrap().iter().enumerate() {
        assert_eq!((&server["index"], &server["state"]), (&index.into(), &"active".into()));
        assert!(server["pid"].is_u64() && server["height"].as_u64().unwrap() > 0);
        for field in ["data_directory", "key_directory", "log_file"] {
            assert!(Path::new(server[field].as_str().unwrap()).try_exists().unwrap(), "{field}");
        }
    }
    let network_file = slot.get_directory().join("network.toml");
    let network = fs::read_to_string(&network_file).unwrap();
    assert!(network.contains("\nmailbox_bits = 2\n"));
    slot.run_cluster_command(&up).expect_error(2, "already running");

    assert_eq!(slot.run_cluster_command(&["down"]).expect_json(0)["stopped"], PROCESS_COUNT);
    let stopped = slot.run_cluster_command(&["status"]).expect_json(0);
    assert!(stopped["leader"].is_null() && stopped["servers"][0]["state"] == "down");
    slot.run_cluster_command(&["up", "--servers", "7"]).expect_error(2, "--servers");
    slot.run_cluster_command(&["up"]).expect_json(0);
    assert_eq!(fs::read_to_string(&network_file).unwrap(), network);
}

#[test]
fn start_restarts_only_stopped_servers() {
    let cluster = TestCluster::launch(4);
    cluster.kill_servers(&[2]);
    cluster.run_cluster_command(&["start", "2", "4"]).expect_error(2, "server index 4");
    assert_eq!(cluster.get_status().unwrap().servers[2].state, ServerState::Down);

    let output = cluster.run_cluster_command(&["start", "1", "2"]).expect_json(0);
    assert_eq!(output, serde_json::json!({ "started": [2], "already_running": [1] }));
    cluster.wait_for_server(2, ServerState::Active);

    let pid = cluster.get_server(0).unwrap().get_pid().unwrap().unwrap();
    kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
    assert!(cluster.start_server(0).unwrap(), "a dying server counts as running");
    cluster.wait_for_server(0, ServerState::Active);

    cluster.stop().unwrap();
    cluster.run_cluster_command(&["start", "0", "1", "2", "3"]).expect_json(0);
    assert!(cluster.is_running().unwrap(), "no client could reach the servers");
}

#[test]
fn port_in_use_is_named_and_a_retry_succeeds() {
    let slot = ClusterSlot::acquire(4);
    let occupied_port = slot.get_base_port() + 21;
    let listener = TcpListener::bind(("127.0.0.1", occupied_port)).unwrap();
    let base_port = slot.get_base_port().to_string();
    let up = ["up", "--servers", "4", "--base-port", &base_port];
    slot.run_cluster_command(&up)
        .expect_error(2, &format!(":{occupied_port}: Address already in use"));
    let processes = Layout::new(slot.get_directory()).unwrap().list_processes();
    assert_eq!(count_running(&processes).unwrap(), 0);

    drop(listener);
    slot.run_cluster_command(&up).expect_json(0);
}

#[test]
fn server_that_cannot_start_is_named_and_up_stops_the_rest() {
    let cluster = TestCluster::launch(4);
    cluster.stop().unwrap();
    let key_directory = cluster.load_server_config(3).unwrap().key_directory;
    fs::write(key_directory.join("identity.key"), "damaged").unwrap();
    let output = cluster.run_cluster_command(&["up"]);
    output.expect_error(1, "server 3 exited");
    output.expect_error(1, "identity.key");
    assert_eq!(count_running(&cluster.get_layout().list_processes()).unwrap(), 0);
}

#[test]
fn up_keeps_files_that_it_did_not_create() {
    let slot = ClusterSlot::acquire(4);
    for (name, file) in [("cluster.toml", ""), ("founding.toml", ""), ("server-1", "/notes.txt")] {
        let directory = slot.get_directory().join(format!("with-{name}"));
        let path = directory.join(format!("{name}{file}"));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, "keep").unwrap();
        let up =
            QcfCommand::new(&["cluster", "up", "--servers", "4"]).with_option("--dir", directory);
        up.run_json().expect_error(2, &format!("{name} already exists"));
        assert_eq!(fs::read_to_string(path).unwrap(), "keep");
    }
}

#[test]
fn status_names_a_running_leader_and_survives_a_damaged_configuration() {
    let cluster = TestCluster::launch(4);
    let leader = cluster.get_status().unwrap().leader.unwrap();
    cluster.kill_servers(&[leader]);
    fs::write(cluster.get_server(leader).unwrap().get_config_file(), "damaged").unwrap();
    for _ in 0..20 {
        let status = cluster.run_cluster_command(&["status"]).expect_json(0);
        assert_eq!(status["servers"][leader]["state"], "down");
        assert_ne!(status["leader"], leader);
    }
}

#[test]
fn demo_delivers_both_requests_and_removes_its_files() {
    let slot = ClusterSlot::acquire(7);
    // A user's own settings must not reach the demo's commands.
    let demo = build_demo_command(&slot, "7").with_variable("QCF_PASSPHRASE_FILE", "absent");
    let demo = demo.run_json().expect_json(0);
    for request in demo["requests"].as_array().unwrap() {
        assert_eq!(request["acceptance"]["is_accepted"], true, "{request}");
        assert_eq!(request["send"]["position"], request["receipt"]["position"], "{request}");
    }
    let killed = demo["killed"].as_array().unwrap();
    assert!(killed.len() == 2 && killed.contains(&demo["leader"]));
    let last_signers = demo["requests"][1]["receipt"]["signers"].as_array().unwrap();
    assert!(last_signers.len() == 5 && !last_signers.iter().any(|index| killed.contains(index)));
    let messages = demo["fetch"]["messages"].as_array().unwrap();
    assert_eq!(messages.iter().filter(|message| message["kind"] == "request").count(), 2);
    assert_eq!(fs::read_dir(slot.get_directory()).unwrap().count(), 0);
}

#[test]
fn interrupted_or_killed_demo_leaves_no_process() {
    for signal in [Signal::INT, Signal::KILL] {
        let slot = ClusterSlot::acquire(4);
        let mut command = build_demo_command(&slot, "4");
        let mut demo = command.0.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        let pid_files = open_pid_files(&slot, &mut demo);

        kill_process(Pid::from_child(&demo), signal).unwrap();
        assert!(!demo.wait().unwrap().success());
        let is_clean = || {
            pid_files.iter().all(|file| file.try_lock_shared().is_ok())
                && fs::read_dir(slot.get_directory()).unwrap().count() == 0
        };
        // A killed demo cannot wait for its guard.
        assert!(signal == Signal::KILL || is_clean());
        wait_until("the demo's processes and files are gone", is_clean);
    }
}

fn build_demo_command(slot: &ClusterSlot, server_count: &str) -> QcfCommand {
    QcfCommand::new(&["demo", "--servers", server_count])
        .with_option("--base-port", slot.get_base_port().to_string())
        .with_variable("TMPDIR", slot.get_directory())
}

/// Waits until all processes of `demo` run. Each holds a lock on one of the files until it exits.
fn open_pid_files(slot: &ClusterSlot, demo: &mut Child) -> Vec<fs::File> {
    let mut processes = Vec::new();
    wait_until("all processes of the demo run", || {
        assert_eq!(demo.try_wait().unwrap(), None);
        let directory = fs::read_dir(slot.get_directory()).unwrap().flatten().next();
        let cluster = directory.and_then(|entry| Cluster::open(&entry.path()).ok());
        processes = cluster.map_or(Vec::new(), |cluster| cluster.get_layout().list_processes());
        count_running(&processes).unwrap() == PROCESS_COUNT
    });
    processes.iter().map(Process::get_pid_file).map(|path| fs::File::open(path).unwrap()).collect()
}
