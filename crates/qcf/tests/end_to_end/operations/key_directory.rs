//! The commands that read a server's key directory.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    os::unix::fs::symlink,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use qcf::cluster::ServerState;

use crate::harness::{QcfCommand, TestCluster, wait_until};

#[test]
fn check_names_a_flipped_bit_of_the_share_and_a_restart_corrects_it() {
    let cluster = TestCluster::launch(4);
    let server = cluster.get_server(0).unwrap();
    let check = || {
        let command = QcfCommand::new(&["server", "check"]);
        command.with_option("--config", server.get_config_file()).run_json()
    };
    let rosters = cluster.load_server_config(0).unwrap().key_directory.join("rosters");
    let attempt = rosters.read_dir().unwrap().next().unwrap().unwrap().path();
    for name in ["endorsements", "roster.key"] {
        let mut content = fs::read(attempt.join(name)).unwrap();
        content[60] ^= 1;
        fs::write(attempt.join(name), content).unwrap();
        check().expect_error(1, &format!("{name} is damaged"));
        server.stop().unwrap();
        cluster.start_server(0).unwrap();
        cluster.wait_for_server(0, ServerState::Active);
    }
    check().expect_json(0);
}

#[test]
fn export_fails_without_the_key_directory_that_holds_the_changes() {
    let cluster = TestCluster::launch(4);
    cluster.stop().unwrap();
    fs::remove_dir_all(cluster.load_server_config(0).unwrap().key_directory).unwrap();
    let command = QcfCommand::new(&["server", "export-network"])
        .with_option("--config", cluster.get_server(0).unwrap().get_config_file())
        .with_option("--output", cluster.get_path("exported.toml"));
    command.run_json().expect_error(1, "cannot open key_directory");
    assert!(!cluster.get_path("exported.toml").try_exists().unwrap());
}

#[test]
fn export_includes_a_change_that_the_server_has_not_written() {
    let cluster = TestCluster::launch(4);
    cluster.get_server(0).unwrap().stop().unwrap();
    cluster.change_parameters(|parameters| parameters.challenge_difficulty = 77).unwrap();
    (1..4).for_each(|index| wait_for_change(&cluster, index));
    let command = QcfCommand::new(&["server", "export-network"])
        .with_option("--config", cluster.get_server(0).unwrap().get_config_file())
        .with_option("--output", cluster.get_path("exported.toml"));
    assert_eq!(command.run_json().expect_json(0)["epoch"], 1);
}

/// The gateways of an earlier release supply no change, like those of this stopped cluster.
#[test]
fn export_waits_until_the_running_server_has_written_its_epoch() {
    let cluster = TestCluster::launch(4);
    let config = cluster.load_server_config(0).unwrap();
    let first_network = fs::read(&config.network_file).unwrap();
    cluster.change_parameters(|parameters| parameters.challenge_difficulty = 77).unwrap();
    wait_for_change(&cluster, 0);
    cluster.stop().unwrap();
    fs::write(&config.network_file, first_network).unwrap();
    let (path, moved_path) = (config.key_directory.join("network.toml"), cluster.get_path("moved"));
    fs::rename(&path, &moved_path).unwrap();
    let admin_listener = TcpListener::bind(config.admin_listen).unwrap();
    thread::spawn(move || {
        let mut stream = admin_listener.accept().unwrap().0;
        BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
        stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 11\r\n\r\n{\"epoch\":1}").unwrap();
        fs::rename(moved_path, path).unwrap();
    });
    let command = QcfCommand::new(&["server", "export-network"])
        .with_option("--config", cluster.get_server(0).unwrap().get_config_file())
        .with_option("--output", cluster.get_path("exported.toml"));
    assert_eq!(command.run_json().expect_json(0)["epoch"], 1);
}

/// Returns once server `index` has written epoch 1, which follows a snapshot.
fn wait_for_change(cluster: &TestCluster, index: usize) {
    let path = cluster.load_server_config(index).unwrap().key_directory.join("network.toml");
    wait_until("the server has written the change", || {
        qcf_ceremony::load_network(&path).is_ok_and(|it| it.get_config().epoch == 1)
    });
}

#[test]
fn check_names_a_data_directory_of_another_network() {
    let cluster = TestCluster::launch(4);
    cluster.change_parameters(|parameters| parameters.challenge_difficulty = 77).unwrap();
    let config = cluster.load_server_config(0).unwrap();
    wait_for_change(&cluster, 0);
    cluster.stop().unwrap();
    let mut genesis =
        qcf_ceremony::load_network(&config.network_file).unwrap().get_genesis().clone();
    genesis.schedule.start_ms += 1;
    let other = qcf_protocol::Network::new(genesis, Vec::new()).unwrap();
    qcf_ceremony::save_network(&config.network_file, &other).unwrap();
    fs::remove_file(config.key_directory.join("network.toml")).unwrap();
    let command = QcfCommand::new(&["server", "check"]);
    let command = command.with_option("--config", cluster.get_server(0).unwrap().get_config_file());
    command.run_json().expect_error(1, "data_directory belongs to network");
}

/// Before the first change, only the share names the network of a key directory.
#[test]
fn start_and_check_refuse_a_key_directory_of_another_network() {
    let cluster = TestCluster::launch(4);
    cluster.change_parameters(|parameters| parameters.challenge_difficulty = 77).unwrap();
    let config = cluster.load_server_config(0).unwrap();
    wait_for_change(&cluster, 0);
    cluster.stop().unwrap();
    let other = qcf_protocol::testing::TestNetwork::new(4, 2, 1).network;
    qcf_ceremony::save_network(&config.network_file, &other).unwrap();
    fs::remove_file(config.key_directory.join("network.toml")).unwrap();
    let run_command = |name| {
        let config_file = cluster.get_server(0).unwrap().get_config_file();
        QcfCommand::new(&["server", name]).with_option("--config", config_file).run_json()
    };
    let expected = "rosters belongs to another network than network_file";
    run_command("run").expect_error(1, expected);
    let checks = run_command("check").expect_json(1)["checks"].to_string();
    assert!(checks.contains(expected), "{checks}");

    // A removed server has erased its share, and still has its vote journal.
    fs::remove_dir_all(config.key_directory.join("rosters")).unwrap();
    let expected = "votes belongs to another network than network_file";
    run_command("run").expect_error(1, expected);
    let checks = run_command("check").expect_json(1)["checks"].to_string();
    assert!(checks.contains(expected), "{checks}");
}

/// Returns the `keys` check of server 0 in a stopped cluster.
fn check_keys(cluster: &TestCluster) -> serde_json::Value {
    let command = QcfCommand::new(&["server", "check"]);
    let command = command.with_option("--config", cluster.get_server(0).unwrap().get_config_file());
    // The mail sink is stopped too.
    let checks = command.run_json().expect_json(1)["checks"].clone();
    checks.as_array().unwrap().iter().find(|check| check["name"] == "keys").unwrap().clone()
}

/// Erases a retired key file while the check first reads it, and then calls `after_erasure`.
fn assert_keys_pass_during_erasure(
    cluster: &TestCluster,
    after_erasure: impl FnOnce() + Send + 'static,
) {
    let attempt = cluster.load_server_config(0).unwrap().key_directory.join("rosters/0-retired");
    let path = attempt.join("endorsements");
    fs::create_dir(&attempt).unwrap();
    // Opening a FIFO waits for its reader.
    assert!(Command::new("mkfifo").args(["-m", "600"]).arg(&path).status().unwrap().success());
    let erasure = thread::spawn(move || {
        let _writer = fs::File::options().write(true).open(&path).unwrap();
        fs::remove_dir_all(attempt).unwrap();
        after_erasure();
    });
    let keys = check_keys(cluster);
    assert_eq!(keys["result"], "ok", "{keys}");
    wait_until("the check has read the file", || erasure.is_finished());
}

#[test]
fn check_reports_a_lost_share_beside_a_pending_reshare_unless_its_handover_is_saved_meanwhile() {
    let cluster = TestCluster::launch(4);
    let config = cluster.load_server_config(0).unwrap();
    let first_network = fs::read(&config.network_file).unwrap();
    cluster.replace_servers(&[], |_| Ok(())).unwrap();
    wait_for_change(&cluster, 0);
    cluster.stop().unwrap();
    // This is also the state between the erasure of the old keys and the write of the change.
    fs::write(&config.network_file, first_network).unwrap();
    let (path, moved_path) = (config.key_directory.join("network.toml"), cluster.get_path("moved"));
    fs::rename(&path, &moved_path).unwrap();
    let keys = check_keys(&cluster);
    assert_eq!(keys["result"], "failed", "{keys}");
    assert!(keys["detail"].as_str().unwrap().contains("holds no share"), "{keys}");
    assert_keys_pass_during_erasure(&cluster, || fs::rename(moved_path, path).unwrap());
}

#[test]
fn check_reports_no_damage_of_a_file_that_is_being_erased() {
    let cluster = TestCluster::launch(4);
    cluster.stop().unwrap();
    assert_keys_pass_during_erasure(&cluster, || {});
}

#[test]
fn check_names_a_key_file_of_another_owner() {
    let cluster = TestCluster::launch(4);
    cluster.stop().unwrap();
    let directory = cluster.load_server_config(0).unwrap().key_directory;
    let attempt = directory.join("rosters").read_dir().unwrap().next().unwrap().unwrap().path();
    let path = attempt.join("other.key");
    // Only root can change an owner. Any other user links to a file of root.
    if rustix::process::geteuid().is_root() {
        let status = Command::new("chown").args(["-R", "1"]).arg(&directory).status();
        assert!(status.unwrap().success());
        assert_eq!(check_keys(&cluster)["result"], "ok");
        fs::write(&path, "").unwrap();
    } else {
        symlink("/bin/sh", &path).unwrap();
    }
    let keys = check_keys(&cluster);
    assert_eq!(keys["result"], "failed", "{keys}");
    assert!(keys["detail"].as_str().unwrap().contains("other.key: its owner is user 0"), "{keys}");
}

#[cfg(target_os = "linux")]
#[test]
fn commands_that_load_keys_cannot_dump_core() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("input.toml");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let commands = [
        "server check --config input.toml",
        "server run --config input.toml",
        "relay --config input.toml",
        "relay --init --config input.toml",
        "ceremony inspect input.toml",
        "change inspect input.toml --network input.toml",
    ];
    for arguments in commands {
        let mut command = Command::new(env!("CARGO_BIN_EXE_qcf"));
        let mut child = command.args(arguments.split(' ')).current_dir(&directory).spawn().unwrap();
        // The command waits for a writer of its input.
        let mut limit = String::new();
        let deadline = Instant::now() + Duration::from_secs(60);
        while limit != "0 0 bytes" && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
            let limits = fs::read_to_string(format!("/proc/{}/limits", child.id())).unwrap();
            let row = limits.lines().find(|row| row.starts_with("Max core file size")).unwrap();
            limit = Vec::from_iter(row.split_whitespace().skip(4)).join(" ");
        }
        child.kill().unwrap();
        child.wait().unwrap();
        assert_eq!(limit, "0 0 bytes", "{arguments}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn check_names_a_data_file_that_its_user_cannot_write() {
    use std::os::unix::{fs::PermissionsExt, process::CommandExt};

    let directory = tempfile::tempdir_in("/tmp").unwrap();
    let set_mode = |name: &str, mode| {
        fs::set_permissions(directory.path().join(name), fs::Permissions::from_mode(mode)).unwrap();
    };
    fs::create_dir_all(directory.path().join("data/mailboxes")).unwrap();
    fs::write(directory.path().join("data/mailboxes/snapshot"), "").unwrap();
    let mut config = String::from(
        "network_file = 'network.toml'\ndata_directory = 'data'\nkey_directory = 'keys'\n",
    );
    // Without a network file, the check uses no port.
    for (name, port) in ["peer", "gateway", "ceremony", "admin"].into_iter().zip(1..) {
        config += &format!("{name}_listen = '127.0.0.1:{port}'\n");
    }
    fs::write(directory.path().join("server.toml"), config).unwrap();
    for name in ["", "server.toml", "data", "data/mailboxes"] {
        set_mode(name, 0o777);
    }
    for (mode, is_failure_expected) in [(0o666, false), (0o444, true)] {
        set_mode("data/mailboxes/snapshot", mode);
        // Root may write any file, and another user may lack access to the directory of the binary.
        let mut command = Command::new("/proc/self/fd/0");
        command.stdin(fs::File::open(env!("CARGO_BIN_EXE_qcf")).unwrap()).current_dir(&directory);
        if rustix::process::geteuid().is_root() {
            command.uid(1);
        }
        let output =
            command.args(["server", "check", "--config", "server.toml", "--json"]).output();
        let report: serde_json::Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        let checks = report["checks"].as_array().unwrap();
        let disk = checks.iter().find(|check| check["name"] == "disk").unwrap();
        assert_eq!(disk["result"] == "failed", is_failure_expected, "{disk}");
    }
}
