//! The margin that `qcf status` reports.

use std::{net::TcpListener, thread};

use serde_json::Value;

use crate::harness::{TestCluster, wait_until};

fn list_states(status: &Value) -> Vec<&str> {
    let servers = status["servers"].as_array().unwrap();
    servers.iter().map(|server| server["state"].as_str().unwrap()).collect()
}

#[test]
fn status_fails_while_blocks_are_finalized_and_no_quorum_of_gateways_answers() {
    let cluster = TestCluster::launch(4);
    for index in [2, 3] {
        cluster.get_server(index).unwrap().stop().unwrap();
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        cluster.edit_server_config(index, |config| config.gateway_listen = address).unwrap();
        cluster.start_server(index).unwrap();
    }
    let client = cluster.create_client("operator");
    wait_until("only the servers with a gateway are active", || {
        let output = client.run(&["status", "--probe-timeout-s", "3"]);
        let status = output.expect_json(1);
        assert!(status["tolerated_failures"].is_null(), "{status}");
        list_states(&status) == ["active", "active", "unreachable", "unreachable"]
    });
}

#[cfg(feature = "interop-tests")]
#[test]
fn server_whose_clock_keeps_it_from_voting_is_no_part_of_the_margin() {
    use qcf::cluster::{Program, ServerState};

    let cluster = TestCluster::launch(4);
    let server = cluster.get_server(1).unwrap();
    server.stop().unwrap();
    let variables = crate::clock::WrongClock::new(-60).0.map(|(name, it)| format!("{name}={it}"));
    let program = Program::new("env", &variables.each_ref().map(String::as_str));
    server.spawn(&program.with_arguments(&[env!("CARGO_BIN_EXE_qcf"), "server", "run"])).unwrap();
    let admin_address = cluster.get_topology().servers[1].admin;
    wait_until("the server follows the others with a wrong clock", || {
        let text = qcf::admin_client::fetch_text(admin_address, "/status").unwrap_or_default();
        let status: Value = serde_json::from_str(&text).unwrap_or_default();
        status["is_clock_wrong"] == true && status["is_serving"] == true
    });
    cluster.wait_for_server(1, ServerState::Recovering);
    let client = cluster.create_client("operator");
    wait_until("the other servers are active", || {
        let status: Value = serde_json::from_str(&client.run(&["status"]).stdout).unwrap();
        assert_ne!(list_states(&status)[1], "active");
        list_states(&status) == ["active", "recovering", "active", "active"]
            && status["tolerated_failures"] == 0
    });

    // As before an upgrade, when no relay has the wire protocol of `server check`.
    for relay in cluster.list_relays() {
        relay.kill().unwrap();
    }
    let check = crate::harness::QcfCommand::new(&["server", "check"]);
    let output = check.with_option("--config", server.get_config_file()).run_json();
    output.expect_error(1, "behind");

    // Without peers the server has no samples, and reports an offset of 0.
    cluster.kill_servers(&[0, 1, 2, 3]);
    cluster.start_server(0).unwrap();
    cluster.wait_for_server(0, ServerState::Recovering);
    let check = crate::harness::QcfCommand::new(&["server", "check"]);
    let config_file = cluster.get_server(0).unwrap().get_config_file().to_owned();
    let report = check.with_option("--config", config_file).run_json().expect_json(0);
    let clock = report["checks"].as_array().unwrap().iter().find(|it| it["name"] == "clock");
    assert!(clock.unwrap()["detail"].as_str().unwrap().starts_with("not checked"), "{report}");
}

#[test]
fn status_accuses_no_server_while_changes_apply() {
    let cluster = TestCluster::launch(4);
    thread::scope(|scope| {
        let changes = std::sync::Arc::new(scope.spawn(|| {
            for difficulty in 40..52 {
                cluster.change_parameters(|it| it.challenge_difficulty = difficulty).unwrap();
            }
        }));
        for index in 0..3 {
            let (client, changes) = (cluster.create_client(&format!("{index}")), changes.clone());
            scope.spawn(move || {
                while !changes.is_finished() {
                    let status = serde_json::from_str(&client.run(&["status"]).stdout).unwrap();
                    assert!(!list_states(&status).contains(&"invalid"), "{status}");
                }
            });
        }
    });
}
