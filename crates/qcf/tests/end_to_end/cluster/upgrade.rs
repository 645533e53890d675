//! Upgrades of running networks that list separate mixes. `fixtures/upgrade.rs` has those that releases stored.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    thread,
};

use serde_json::json;

use crate::{
    changes::{approve_proposal, run_in_cluster},
    harness::{ClusterSlot, TestCluster, run_qcf},
};

const ADDRESS: &str = "ada@news.example";

#[test]
fn up_stops_nothing_until_the_mixes_have_delivered_their_sends() {
    let mix_admin = TcpListener::bind("127.0.0.1:0").unwrap();
    let cluster = TestCluster::launch_before_upgrade(1, mix_admin.local_addr().unwrap());
    let server = cluster.get_server(0).unwrap();
    let old_pid = server.get_pid().unwrap();
    let mix = thread::spawn(move || {
        [(1, 0), (0, 500), (0, 0)].map(|(envelope_count, age_ms)| {
            let (mut stream, _) = mix_admin.accept().unwrap();
            BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
            let pid = server.get_pid().unwrap();
            let status = json!({ "pending_envelopes": envelope_count, "backlog_age_ms": age_ms });
            write!(stream, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{status}").unwrap();
            pid
        })
    });
    let status = cluster.run_cluster_command(&["up"]).expect_json(0);
    assert!(mix.is_finished(), "the launcher has not waited for the mix");
    assert_eq!(mix.join().unwrap(), [old_pid; 3]);
    assert!(status["servers"][0]["pid"] != json!(old_pid) && status["mixes"] == json!([]));
    cluster.create_client("source").send(ADDRESS, "upgraded");
    cluster.run_cluster_command(&["up"]).expect_error(2, "already running");
}

#[test]
fn removed_arguments_name_the_upgrade() {
    for arguments in [
        &["mix", "--config", "mix.toml"][..],
        &["change", "propose", "--remove-mix", "mix-0"],
        &["change", "propose", "--mix=mix.toml"],
        &["status", "--probe-mixes"],
    ] {
        run_qcf(arguments).expect_error(2, "\"Upgrade from 0.3\" in docs/operators/operations.md");
    }
}

#[test]
fn up_accepts_a_positive_mix_count_with_one_note() {
    let slot = ClusterSlot::acquire(4);
    let base_port = slot.get_base_port().to_string();
    let run_up = |mix_count| {
        let options = ["--servers", "4", "--base-port", &base_port, "--mixes", mix_count];
        slot.run_cluster_command(&[&["up"], &options[..]].concat())
    };
    run_up("0").expect_error(2, "--mixes");
    let output = run_up("2");
    assert_eq!(output.expect_json(0)["mixes"], json!([]));
    assert_eq!(output.stderr.matches("--mixes has no effect").count(), 1, "{output:?}");
    assert!(!run_qcf(&["cluster", "up", "--help"]).stdout.contains("--mixes"));
}

#[test]
fn sends_are_refused_until_a_proposal_without_options_makes_the_servers_mix() {
    let mix_admin = TcpListener::bind("127.0.0.1:0").unwrap();
    let cluster = TestCluster::launch_before_upgrade(600, mix_admin.local_addr().unwrap());
    let source = cluster.create_client("source");
    let refusal = source.run(&["send", ADDRESS, "--note", "tip"]).expect_json(3);
    assert!(refusal["reason"].as_str().unwrap().contains("finish its upgrade"), "{refusal}");
    assert_eq!(source.run(&["outbox"]).expect_json(0)["drafts"][0]["note"], "tip");
    let status = source.build_command(&["status"]).run_text();
    assert!(status.stdout.contains("until `qcf change propose` makes"), "{status:?}");

    let apply_change = |options: &str| {
        let propose = format!("change propose --output proposal.toml {options}");
        let proposal = run_in_cluster(&cluster, &propose).expect_json(0);
        approve_proposal(&cluster, &proposal, &[0, 1, 2]);
        run_in_cluster(&cluster, "change submit proposal.toml").expect_json(0);
        proposal["added"].as_array().unwrap().clone()
    };
    let added = apply_change("");
    for expected in ["mixing: by the servers", "slot: 1200 s"] {
        assert!(added.contains(&json!(expected)), "{added:?}");
    }

    // Its network file is the founding's, and its slot still has 600 s.
    let sent = source.run(&["send", "--draft", refusal["draft_id"].as_str().unwrap(), "--no-wait"]);
    assert!(!sent.stderr.contains("too short"), "{sent:?}");
    assert!(sent.expect_json(4)["signers"].as_array().unwrap().len() >= 3);
    run_in_cluster(&cluster, "change propose").expect_error(2, "change nothing");
}
