//! Servers and relays with a damaged vote journal, a failing key disk or few file descriptors.

use std::{
    fs,
    net::{SocketAddr, TcpStream},
    path::PathBuf,
};

use qcf::cluster::{Process, Program, ServerState};
use qcf_relay::RelayConfig;

use crate::harness::{Output, QcfCommand, TestCluster, wait_until};

const ADDRESS: &str = "ada@example.org";
const IDLE_CONNECTION_COUNT: usize = 2000;
const PAGE_SIZE: usize = 4096;

#[test]
fn a_flipped_bit_in_every_vote_journal_is_found_and_stops_no_server() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    source.send(ADDRESS, "before the damage");
    cluster.kill_servers(&[0, 1, 2, 3]);
    for (index, offset) in [1, 100, PAGE_SIZE + 9, 2 * PAGE_SIZE - 3].into_iter().enumerate() {
        for name in ["copy-0", "copy-1", "copy-2", "copy-3"] {
            let path = get_journal_directory(&cluster, index).join(name);
            let mut content = fs::read(&path).unwrap();
            let offset = offset % content.len();
            content[offset] ^= 4;
            fs::write(&path, content).unwrap();
        }
    }
    run_server_command(&cluster, 2, "check").expect_error(1, "corrects it at its next start");

    cluster.start_all();
    source.send(ADDRESS, "after the damage");
    for server in cluster.list_servers() {
        assert!(read_log(&server).contains("replacing a faulty file of the vote journal"));
    }
    run_server_command(&cluster, 2, "check").expect_json(0);
}

#[test]
fn a_server_that_cannot_write_its_vote_journal_exits_with_the_cause() {
    let cluster = TestCluster::launch(4);
    cluster.kill_servers(&[3]);
    let directory = get_journal_directory(&cluster, 3);
    fs::remove_dir_all(&directory).unwrap();
    fs::write(&directory, "not a directory").unwrap();
    run_server_command(&cluster, 3, "run").expect_error(1, "I/O error on the vote journal");
}

/// The keys are on a tmpfs that is too small, in a mount namespace of the server's own.
#[cfg(feature = "interop-tests")]
#[test]
fn a_server_whose_key_disk_is_full_deletes_its_expired_periods() {
    use qcf_protocol::mixing::TableKind;

    let cluster = TestCluster::launch_with(4, |spec| spec.period_ms = 6000);
    let (server, config) = (cluster.get_server(3).unwrap(), cluster.load_server_config(3).unwrap());
    // Tables of envelopes stay for 80 minutes, whatever the period.
    let holds_envelopes = |entry: &fs::DirEntry| {
        let table =
            entry.file_name().to_str().and_then(|it| it.strip_prefix("period-")?.parse().ok());
        matches!(table.map(TableKind::from_table), Some(TableKind::Envelopes { .. }))
    };
    let count_periods = || {
        let count = qcf_server::replica::check_period_files(&config.data_directory).ok()?;
        let entries = fs::read_dir(config.data_directory.join("mailboxes")).ok()?;
        count.checked_sub(entries.flatten().filter(holds_envelopes).count())
    };
    let source = cluster.create_client("source");
    wait_until("a snapshot covers a period", || {
        source.run(&["send", ADDRESS, "--note", "expires"]);
        count_periods() > Some(0)
    });
    cluster.kill_servers(&[3]);
    let script = r#"cd "$0" && mount -t tmpfs -o size=512k,mode=700 tmpfs "$0" &&
        tar -c --exclude votes . | tar -x --no-same-owner -C "$0" && exec "$@""#;
    let arguments = ["-rm", "sh", "-c", script, config.key_directory.to_str().unwrap()];
    let program = Program::new("unshare", &arguments).with_arguments(&[
        env!("CARGO_BIN_EXE_qcf"),
        "server",
        "run",
    ]);
    wait_until("a start has deleted the periods", || {
        if server.get_pid().unwrap().is_none() {
            let _ = server.spawn(&program);
        }
        read_log(&server).contains("is full") && count_periods() == Some(0)
    });
}

#[cfg(feature = "interop-tests")]
#[test]
fn a_server_that_starts_centuries_ahead_connects_and_reports_its_clock() {
    let cluster = TestCluster::launch(4);
    cluster.kill_servers(&[3]);
    let clock = crate::clock::WrongClock::new(250 * 365 * 86_400);
    let variables = clock.0.map(|(name, value)| format!("{name}={value}"));
    let program = Program::new("env", &variables.each_ref().map(String::as_str));
    let server = cluster.get_server(3).unwrap();
    server.spawn(&program.with_arguments(&[env!("CARGO_BIN_EXE_qcf"), "server", "run"])).unwrap();
    wait_until("the server names its clock", || read_log(&server).contains("clock is ahead"));
}

#[test]
fn a_second_process_of_a_running_server_exits_with_the_cause() {
    let cluster = TestCluster::launch(4);
    run_server_command(&cluster, 3, "run").expect_error(1, "is in use by another process");
    cluster.wait_for_server(3, ServerState::Active);
}

#[cfg(target_os = "linux")]
#[test]
fn a_server_starts_its_thread_pool_at_once() {
    const THREAD_COUNT: usize = 100;
    let cluster = TestCluster::launch(4);
    let process = cluster.get_server(0).unwrap();
    process.kill().unwrap();
    let variables = format!("RAYON_NUM_THREADS={THREAD_COUNT} TOKIO_WORKER_THREADS=2");
    let script = format!(r#"{variables} exec "$0" server run "$@""#);
    process.spawn(&Program::new("sh", &["-c", &script, env!("CARGO_BIN_EXE_qcf")])).unwrap();
    let directory = format!("/proc/{}/task", process.get_pid().unwrap().unwrap());
    wait_until("the pool runs", || fs::read_dir(&directory).unwrap().count() > THREAD_COUNT);
}

#[cfg(target_os = "linux")]
#[test]
fn read_error_at_a_start_exits_with_1_so_that_the_unit_restarts_the_service() {
    let cluster = TestCluster::launch(4);
    cluster.stop().unwrap();
    let (relay, server) = (cluster.list_relays().remove(0), cluster.get_server(0).unwrap());
    for (process, arguments, path) in [
        (&relay, &["relay"][..], cluster.get_layout().get_network_file()),
        (&server, &["server", "run"], server.get_config_file()),
    ] {
        let run = || {
            QcfCommand::new(arguments).with_option("--config", process.get_config_file()).run_json()
        };
        fs::remove_file(&path).unwrap();
        run().expect_error(2, path.file_name().unwrap().to_str().unwrap());
        // Address 0 is not mapped, so a read fails with EIO.
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        run().expect_error(1, "Input/output error");
    }
}

#[test]
fn servers_and_relays_keep_running_after_sighup() {
    use rustix::process::{Pid, Signal, kill_process};

    let cluster = TestCluster::launch(4);
    let processes = [cluster.list_servers(), cluster.list_relays()].concat();
    for process in &processes {
        let pid = Pid::from_raw(process.get_pid().unwrap().unwrap()).unwrap();
        kill_process(pid, Signal::HUP).unwrap();
    }
    cluster.create_client("source").send(ADDRESS, "after the signal");
    assert!(processes.iter().all(|process| process.is_running().unwrap()));
}

#[test]
fn relay_init_prints_no_key_of_a_damaged_file() {
    let cluster = TestCluster::create(4, |_| {});
    let config_file = cluster.list_relays()[0].get_config_file();
    let path = RelayConfig::load(&config_file).unwrap().key_file;
    let run_init =
        || QcfCommand::new(&["relay", "--init"]).with_option("--config", &config_file).run_json();
    run_init().expect_json(0);
    let mut content = fs::read(&path).unwrap();
    // In the text of an earlier release, both changes leave hexadecimal digits.
    for offset in [20, 30] {
        content[offset] = if content[offset] == b'0' { b'7' } else { b'0' };
    }
    fs::write(&path, content).unwrap();
    run_init().expect_error(2, "relay.key");
}

#[test]
fn a_server_refuses_a_message_pattern_of_the_lab() {
    let cluster = TestCluster::create(4, |_| {});
    let path = cluster.get_server(0).unwrap().get_config_file();
    let text = fs::read_to_string(&path).unwrap() + "[consensus]\nvote_routing = 'collectors'\n";
    fs::write(path, text).unwrap();
    for command in ["check", "run"] {
        run_server_command(&cluster, 0, command).expect_error(2, "delete the [consensus] section");
    }
}

#[test]
fn idle_connections_leave_a_server_its_peers_and_its_disk() {
    let cluster = TestCluster::launch(4);
    cluster.kill_servers(&[3]);
    let server = cluster.get_server(3).unwrap();
    start_with_few_descriptors(&server, "server run");
    cluster.wait_for_server(3, ServerState::Active);
    let config = cluster.load_server_config(3).unwrap();
    for address in [config.gateway_listen, config.peer_listen, config.admin_listen] {
        let _idle = open_idle_connections(address);
        // Server 1 must reconnect to server 3, and the quorum needs both.
        cluster.kill_servers(&[1]);
        cluster.start_server(1).unwrap();
        cluster.wait_for_server(1, ServerState::Active);
        cluster.kill_servers(&[0]);
        cluster.create_client("source").send(ADDRESS, "with its vote");
        cluster.start_server(0).unwrap();
        cluster.wait_for_server(0, ServerState::Active);
    }
    assert!(!read_log(&server).contains("Too many open files"));
}

#[test]
fn idle_connections_leave_a_relay_its_servers_and_room_for_clients() {
    let cluster = TestCluster::launch(4);
    let relays = cluster.list_relays();
    relays.iter().for_each(|relay| relay.kill().unwrap());
    start_with_few_descriptors(&relays[0], "relay");
    let config = RelayConfig::load(&relays[0].get_config_file()).unwrap();
    let _idle = open_idle_connections(config.listen);
    // The relay must connect to the servers again.
    cluster.kill_servers(&[0, 1, 2, 3]);
    (0..4).for_each(|index| _ = cluster.start_server(index).unwrap());
    (0..4).for_each(|index| cluster.wait_for_server(index, ServerState::Active));
    cluster.create_client("source").send(ADDRESS, "through the full relay");
    assert!(!read_log(&relays[0]).contains("Too many open files"));
}

fn run_server_command(cluster: &TestCluster, index: usize, command: &str) -> Output {
    let config_file = cluster.get_server(index).unwrap().get_config_file();
    QcfCommand::new(&["server", command]).with_option("--config", config_file).run_json()
}

fn get_journal_directory(cluster: &TestCluster, index: usize) -> PathBuf {
    cluster.load_server_config(index).unwrap().key_directory.join("votes/journal")
}

fn read_log(process: &Process) -> String {
    fs::read_to_string(process.get_log_file()).unwrap()
}

fn start_with_few_descriptors(process: &Process, command: &str) {
    let script = format!(r#"ulimit -n 1024; exec "$0" {command} "$@""#);
    process.spawn(&Program::new("sh", &["-c", &script, env!("CARGO_BIN_EXE_qcf")])).unwrap();
}

fn open_idle_connections(address: SocketAddr) -> Vec<TcpStream> {
    qcf_channel::get_spare_descriptor_count(2 * IDLE_CONNECTION_COUNT).unwrap();
    wait_until("the port is open", || TcpStream::connect(address).is_ok());
    // The listener may reset a connection at once.
    let streams = std::iter::repeat_with(|| TcpStream::connect(address));
    streams.take(2 * IDLE_CONNECTION_COUNT).flatten().take(IDLE_CONNECTION_COUNT).collect()
}
