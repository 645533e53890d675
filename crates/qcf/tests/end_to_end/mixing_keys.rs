//! Accepted sends across a change of the roster, and after the loss of their key.

use std::{fs, thread};

use serde_json::{Value, json};

use crate::{
    changes::{approve_proposal, run_in_cluster},
    harness::{TestClient, TestCluster, wait_until},
};

const ADDRESS: &str = "ada@news.example";

/// An accepted send waits for 5 s or more, so steady sends always leave a batch unfinished.
fn launch_cluster() -> TestCluster {
    TestCluster::launch_by_command(4, &["--slot-s", "10", "--relay-delay-ms", "0"])
}

fn send_until_accepted(source: &TestClient, note: &str) {
    let sent = source.run(&["send", ADDRESS, "--note", note, "--no-wait"]).expect_json(4);
    assert_eq!(sent["is_accepted"], true, "{sent}");
}

fn wait_for_outcomes(source: &TestClient, outcome: &str, count: usize) {
    wait_until("every send has its outcome", || {
        let outbox: Value = serde_json::from_str(&source.run(&["outbox"]).stdout).unwrap();
        let entries = outbox["entries"].as_array().unwrap().iter();
        entries.filter(|entry| entry["outcome"] == outcome).count() == count
    });
}

#[test]
fn a_server_is_replaced_while_accepted_sends_wait_and_the_new_one_decrypts_them() {
    let cluster = launch_cluster();
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(ADDRESS);
    let mut notes = vec!["before".to_owned()];
    send_until_accepted(&source, "before");
    thread::scope(|scope| {
        let replace = scope.spawn(|| cluster.run_cluster_command(&["replace", "1"]));
        while !replace.is_finished() {
            notes.push(format!("during {}", notes.len()));
            send_until_accepted(&source, notes.last().unwrap());
        }
        assert_eq!(replace.join().unwrap().expect_json(0)["epoch"], 1);
    });
    // The first key still applies to this slot, and only the new server and one other keep its shares.
    notes.push("after".into());
    send_until_accepted(&source, "after");
    [0, 2].into_iter().for_each(|index| remove_shares(&cluster, index));
    wait_for_outcomes(&source, "saved", notes.len());
    let mut fetched = reporter.fetch_notes();
    fetched.sort();
    notes.sort();
    assert_eq!(fetched, notes);
}

#[test]
fn operators_abandon_a_lost_key_and_its_sender_is_refused_and_sends_again() {
    let cluster = launch_cluster();
    let source = cluster.create_client("source");
    send_until_accepted(&source, "lost");
    (0..3).for_each(|index| remove_shares(&cluster, index));
    let batch = &run_in_cluster(&cluster, "status").expect_json(0)["mixing"]["batches"][0];
    let number = batch["key_number"].as_u64().unwrap();

    let propose = "change propose --output proposal.toml --abandon-key";
    run_in_cluster(&cluster, &format!("{propose} 99")).expect_error(2, "the latest one is");
    let proposal = run_in_cluster(&cluster, &format!("{propose} {number}")).expect_json(0);
    let line = format!("abandoned mixing keys, with their undelivered sends: up to {number}");
    assert_eq!(proposal["added"], json!([line]));
    approve_proposal(&cluster, &proposal, &[0, 1, 3]);
    run_in_cluster(&cluster, "change submit proposal.toml").expect_json(0);
    run_in_cluster(&cluster, &format!("{propose} {number}")).expect_error(2, "abandoned already");

    wait_for_outcomes(&source, "refused", 1);
    let receipt_file = cluster.get_path("receipt").display().to_string();
    source.run(&["send", ADDRESS, "--note", "again", "--receipt", &receipt_file]).expect_json(0);
    assert_eq!(source.run(&["receipt", "verify", &receipt_file]).expect_json(0)["valid"], true);
}

fn remove_shares(cluster: &TestCluster, index: usize) {
    let key_directory = cluster.load_server_config(index).unwrap().key_directory;
    fs::remove_dir_all(key_directory.join("mixing")).unwrap();
}
