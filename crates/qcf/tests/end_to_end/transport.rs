//! Relay processes and cover traffic.

use std::fs;

use qcf_protocol::{Parameters, RelayEntry};
use serde::Deserialize;

use crate::harness::{QcfCommand, TestCluster, wait_until};

const REPORTER: &str = "reporter@example.org";

#[test]
fn one_paused_or_dead_relay_stops_nobody() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    let relays = cluster.list_relays();
    // Each command picks its first relay at random, so several commands meet the faulty one.
    let exchange_notes = |label: &str| {
        let notes: Vec<_> = (0..4).map(|index| format!("{label} {index}")).collect();
        notes.iter().for_each(|note| drop(source.send(REPORTER, note)));
        assert_eq!(reporter.fetch_notes(), notes);
    };

    relays[0].pause().unwrap();
    reporter.register(REPORTER);
    exchange_notes("paused");

    relays[0].resume().unwrap();
    relays[1].kill().unwrap();
    exchange_notes("killed");
    let status = source.run(&["status"]).expect_json(0);
    assert_eq!([0, 1].map(|index| &status["relays"][index]["state"]), ["active", "unreachable"]);

    relays[0].kill().unwrap();
    let refusal = source.run(&["send", REPORTER, "--note", "no relay"]).expect_json(3);
    assert_eq!(refusal["outcome"], "refused");
}

#[test]
fn cover_fills_a_mailbox_and_decrypts_to_nothing() {
    let cluster = TestCluster::create(4, |spec| spec.parameters = Parameters::new(1));
    for index in 0..cluster.get_server_count() {
        cluster
            .edit_server_config(index, |config| {
                config.cover.records_per_mailbox_per_day = 5 * 86_400
            })
            .unwrap();
    }
    cluster.start_all();
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    wait_until("the mailbox holds 10 records", || {
        let fetch = reporter.run(&["fetch"]).expect_json(0);
        assert!(
            fetch["messages"].as_array().unwrap().iter().all(|message| message["kind"] == "notice")
        );
        fetch["mailboxes"][0]["end"].as_u64().unwrap() >= 10
    });
}

#[test]
fn init_prints_a_stable_entry_and_bad_files_are_named() {
    #[derive(Deserialize)]
    struct Entries {
        relays: Vec<RelayEntry>,
    }
    let directory = tempfile::tempdir().unwrap();
    let config_file = directory.path().join("relay.toml");
    let build_command =
        |arguments| QcfCommand::new(arguments).with_option("--config", &config_file);
    build_command(&["relay"]).run_json().expect_error(2, "cannot read the configuration file");

    let config = "listen = '127.0.0.1:0'\nnetwork_file = 'network.toml'\nkey_file = 'relay.key'";
    fs::write(&config_file, config).unwrap();
    build_command(&["relay"]).run_json().expect_error(2, "cannot read the relay key file");

    let entries: Entries =
        toml::from_str(&build_command(&["relay", "--init"]).run_text().stdout).unwrap();
    let repeated = build_command(&["relay", "--init"]).run_json().expect_json(0);
    assert_eq!(repeated["key"], entries.relays[0].key.to_string());
    build_command(&["relay"]).run_json().expect_error(2, "cannot read the network file");
}

#[test]
fn proxy_variable_of_other_programs_is_not_ignored_in_silence() {
    let cluster = TestCluster::launch(4);
    let command = cluster.create_client("source").build_command(&["status"]);
    let proxy_url = format!("http://{}", cluster.get_topology().relays[0].listen);
    let output = command.with_variable("HTTPS_PROXY", proxy_url).run_text();
    assert!(output.stderr.contains("ignores HTTPS_PROXY"), "{output:?}");
}

#[test]
fn init_that_is_killed_while_it_writes_the_key_can_be_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let config_file = directory.path().join("relay.toml");
    let config = "listen = '127.0.0.1:0'\nnetwork_file = 'network.toml'\nkey_file = 'relay.key'";
    fs::write(&config_file, config).unwrap();
    // The first byte that it writes to a file ends it.
    let script = r#"ulimit -c 0; ulimit -f 0; exec "$0" relay --init --config "$1""#;
    let mut command = std::process::Command::new("sh");
    let output =
        command.args(["-c", script, env!("CARGO_BIN_EXE_qcf")]).arg(&config_file).output().unwrap();
    assert!(!output.status.success(), "{output:?}");
    let command = QcfCommand::new(&["relay", "--init"]).with_option("--config", &config_file);
    command.run_json().expect_json(0);
}
