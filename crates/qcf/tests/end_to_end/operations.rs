//! What an operator does with running servers: checks, status, metrics and restarts.

mod key_directory;
mod status;

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    sync::atomic::{AtomicUsize, Ordering},
    thread,
};

use qcf::{admin_client::fetch_text, cluster::ServerState};
use serde_json::Value;

use crate::harness::{QcfCommand, TestCluster, wait_until};

const ALERT_RULES: &str = include_str!("../../../../packaging/alerts.example.yml");

#[test]
fn server_check_names_each_problem() {
    let cluster = TestCluster::launch(4);
    let config_file = cluster.get_server(0).unwrap().get_config_file();
    let check =
        || QcfCommand::new(&["server", "check"]).with_option("--config", &config_file).run_json();
    let healthy = check().expect_json(0);
    let checks = healthy["checks"].as_array().unwrap();
    assert!(
        checks.iter().any(|check| check["name"] == "clock" && check["result"] == "ok"),
        "{healthy}"
    );

    let sender = cluster.load_server_config(0).unwrap().mail.sender.unwrap();
    assert!(cluster.get_layout().get_maildir_root().join(sender.as_str()).try_exists().unwrap());
    cluster.get_layout().get_mail_sink().kill().unwrap();
    check().expect_error(1, "cannot send a probe mail");
    cluster.start_all();

    let key_directory = cluster.load_server_config(0).unwrap().key_directory;
    let identity_file = key_directory.join("identity.key");
    fs::set_permissions(&identity_file, Permissions::from_mode(0o644)).unwrap();
    check().expect_error(1, "identity.key has the loose permissions 644");
    fs::set_permissions(&identity_file, Permissions::from_mode(0o600)).unwrap();

    fs::remove_dir_all(key_directory.join("rosters")).unwrap();
    check().expect_error(1, "holds no share");
    fs::copy(cluster.get_layout().get_operator_key_file(0), &identity_file).unwrap();
    check().expect_error(1, "is not in roster version 0");
    fs::write(&identity_file, "damaged").unwrap();
    check().expect_error(1, "identity.key");

    let config = fs::read_to_string(&config_file).unwrap();
    fs::write(&config_file, config.replace("round_trip_ms", "roundtrip_ms")).unwrap();
    check().expect_error(2, "unknown field `roundtrip_ms`");
}

#[test]
fn status_counts_the_failures_that_the_network_can_take() {
    let cluster = TestCluster::launch(4);
    let client = cluster.create_client("operator");
    let wait_for_status = |expected_states: [&str; 4]| {
        let mut output = None;
        wait_until(&format!("the states are {expected_states:?}"), || {
            let stdout = &output.insert(client.run(&["status"])).stdout;
            let status: Value = serde_json::from_str(stdout).unwrap();
            let servers = status["servers"].as_array().unwrap();
            servers.iter().map(|server| &server["state"]).eq(expected_states.iter())
        });
        output.unwrap()
    };
    assert_eq!(wait_for_status(["active"; 4]).expect_json(0)["tolerated_failures"], 1);
    cluster.kill_servers(&[1]);
    let one_down = wait_for_status(["active", "unreachable", "active", "active"]);
    assert_eq!(one_down.expect_json(0)["tolerated_failures"], 0);
    cluster.kill_servers(&[2]);
    let no_quorum = wait_for_status(["stale", "unreachable", "unreachable", "stale"]);
    assert!(no_quorum.expect_json(1)["tolerated_failures"].is_null());
}

#[test]
fn metrics_have_no_labels_and_cover_the_example_alerts() {
    let cluster = TestCluster::launch(4);
    let admin_address = cluster.get_topology().servers[0].admin;
    // The launch waits only until some server has committed the first mixing key.
    wait_until("server 0 has a mixing key", || {
        fetch_text(admin_address, "/metrics").unwrap().contains("qcf_mixing_key_holders")
    });
    expect_metrics(admin_address, ALERT_RULES);
}

pub fn expect_metrics(admin_address: std::net::SocketAddr, alert_rules: &str) {
    let metrics = fetch_text(admin_address, "/metrics").unwrap();
    assert!(!metrics.contains('{'), "{metrics}");
    let words =
        alert_rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("qcf_")) {
        assert!(metrics.contains(&format!("\n{name} ")), "no metric {name} in\n{metrics}");
    }
}

#[test]
fn rolling_restart_under_load_fails_no_send() {
    const SOURCE_COUNT: usize = 3;
    let cluster = TestCluster::launch(4);
    let reporter = cluster.create_client("reporter");
    reporter.register("ada@news.example");
    let sent_count = AtomicUsize::new(0);

    thread::scope(|scope| {
        let restarts = scope.spawn(|| {
            for (index, server) in cluster.list_servers().iter().enumerate() {
                server.stop().unwrap();
                let log = fs::read_to_string(server.get_log_file()).unwrap();
                assert!(log.ends_with("The server stopped.\n"), "unclean shutdown:\n{log}");
                let target_count = sent_count.load(Ordering::SeqCst) + 2 * SOURCE_COUNT;
                wait_until("sends continue", || sent_count.load(Ordering::SeqCst) >= target_count);
                cluster.start_server(index).unwrap();
                cluster.wait_for_server(index, ServerState::Active);
            }
        });
        let restarts = std::sync::Arc::new(restarts);
        for source_index in 0..SOURCE_COUNT {
            let source = cluster.create_client(&format!("source-{source_index}"));
            let (restarts, sent_count) = (restarts.clone(), &sent_count);
            scope.spawn(move || {
                while !restarts.is_finished() {
                    let number = sent_count.fetch_add(1, Ordering::SeqCst);
                    source.send("ada@news.example", &number.to_string());
                }
            });
        }
    });

    let mut numbers: Vec<usize> =
        reporter.fetch_notes().iter().map(|note| note.parse().unwrap()).collect();
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter(0..sent_count.into_inner()));
}
