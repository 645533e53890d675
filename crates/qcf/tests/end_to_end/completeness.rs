//! What the commands and the page say that a profile has read.

use std::time::Duration;

use serde_json::{Value, json};

use crate::{
    harness::{SlowProxy, TestClient, TestCluster, wait_until},
    ui::TestUi,
};

const ADA: &str = "ada@news.example";
const BOB: &str = "bob@firm.example";

/// Returns Ada, who is registered and has an unread reply to the last of two anonymous requests.
fn create_profile_with_reply(cluster: &TestCluster) -> TestClient {
    let [ada, bob] = ["ada", "bob"].map(|name| cluster.create_client(name));
    ada.register(ADA);
    bob.register(BOB);
    ada.send(BOB, "first");
    let sent = ada.send(BOB, "second");
    bob.fetch_notes();
    bob.run(&["reply", sent["id"].as_str().unwrap(), "--note", "the answer"]).expect_json(0);
    ada
}

fn list_notes(output: &Value) -> Vec<&str> {
    let messages = output["messages"].as_array().unwrap().iter();
    messages.filter(|it| it["kind"] != "notice").map(|it| it["note"].as_str().unwrap()).collect()
}

#[test]
fn one_fetch_reads_every_mailbox_and_a_sync_those_that_are_due() {
    let cluster = TestCluster::launch(4);
    let ada = create_profile_with_reply(&cluster);
    let text = ada.build_command(&["inbox"]).run_text();
    assert!(text.stdout.contains("3 of 3 mailboxes are unchecked"), "{text:?}");
    let count_ranges = |output: &Value| output["mailboxes"].as_array().unwrap().len();

    let fetch = ada.run(&["fetch"]).expect_json(0);
    assert_eq!([&fetch["freshness"], &fetch["is_complete"]], [&json!("fresh"), &json!(true)]);
    assert_eq!((list_notes(&fetch), count_ranges(&fetch)), (vec!["the answer"], 3));
    let text = ada.build_command(&["inbox"]).run_text().stdout;
    assert!(text.contains("Complete up to") && text.contains("Check again before"), "{text}");
    assert!(text.contains("can be answered for only 30 days"), "{text}");

    let sync = ada.run(&["sync"]).expect_json(0);
    assert_eq!((count_ranges(&sync), &sync["is_complete"]), (1, &json!(true)));
    let times_ms = ["time_ms", "next_sync_ms", "deadline_ms"].map(|it| sync[it].as_u64().unwrap());
    assert!(times_ms.is_sorted(), "{sync}");

    let outbox = ada.run(&["outbox"]).expect_json(0);
    assert_eq!(outbox["entries"][0]["note"], "first");
    let id = outbox["entries"][0]["id"].as_str().unwrap();
    let fetch = ada.run(&["fetch", "--request", id]).expect_json(0);
    assert_eq!((count_ranges(&fetch), &fetch["mailboxes"][0]["request_id"]), (1, &json!(id)));
}

#[test]
fn check_now_makes_the_page_fresh_and_leaves_its_messages_to_the_next_fetch() {
    let cluster = TestCluster::launch(4);
    let ada = create_profile_with_reply(&cluster);
    // No background fetch comes in time, so each is one press of the button.
    let ui = TestUi::launch_with_interval(&ada, u32::MAX);
    wait_until("the page is served", || ui.get("").text.contains("3 of 3 mailboxes"));
    for _ in 0..2 {
        ui.post("fetch", "").expect(303, "location");
        ui.get("").expect(200, ">Fresh<");
    }
    ui.get("").expect(200, "the answer");
    assert_eq!(ada.fetch_notes(), ["the answer"]);
}

#[test]
fn profile_keeps_its_proxy_until_it_is_removed() {
    let (cluster, proxy) = (TestCluster::launch(4), SlowProxy::start(Duration::ZERO));
    cluster.create_client("source").with_proxy(proxy.get_address()).send(ADA, "tip");
    let source = cluster.create_client("source");
    let uses_proxy = |command| {
        let connection_count = proxy.list_connections().len();
        source.run(&[command]).expect_json(0);
        proxy.list_connections().len() > connection_count
    };
    assert_eq!(["fetch", "sync", "status"].map(uses_proxy), [true; 3]);
    assert_eq!(source.run(&["proxy"]).expect_json(0)["socks5"], proxy.get_address());
    assert_eq!(source.run(&["proxy", "--remove"]).expect_json(0)["socks5"], Value::Null);
    assert!(!uses_proxy("fetch"));
}

#[test]
fn expired_keys_are_stale_and_missed_periods_stay_until_they_are_dismissed() {
    let cluster = TestCluster::launch_with(4, |spec| spec.period_ms = 3000);
    let ada = cluster.create_client("ada");
    ada.register(ADA);
    let source = cluster.create_client("source");
    let id = source.send(ADA, "never read")["id"].as_str().unwrap().to_owned();
    let probe = cluster.create_client("probe");
    let first_period = probe.send(BOB, "")["period"].as_u64().unwrap();
    wait_until("the keys have run out", || {
        probe.send(BOB, "")["period"].as_u64().unwrap() > first_period + 5
    });

    let fetch = ada.run(&["fetch"]).expect_json(5);
    assert_eq!([&fetch["freshness"], &fetch["key_status"]], ["stale", "expired"]);
    assert!(fetch["warnings"].to_string().contains("qcf register"), "{fetch}");
    let inbox = ada.run(&["inbox"]);
    assert!(inbox.stderr.contains("may have been missed"), "{inbox:?}");
    assert_eq!(inbox.expect_json(0)["missed_periods"], fetch["missed_periods"]);
    let warning_id = fetch["stored_warnings"][0]["id"].as_str().unwrap();
    ada.run(&["dismiss", "ffffffff"]).expect_error(2, "no warning");
    ada.run(&["dismiss", &warning_id[..8]]).expect_json(0);
    assert_eq!(ada.run(&["inbox"]).expect_json(0)["missed_periods"], json!([]));

    // The page shows the warning that another process has stored, and dismisses it.
    let fetch = source.run(&["fetch"]).expect_json(0);
    let warning = &fetch["stored_warnings"][0];
    assert_eq!([&warning["request_id"], &fetch["is_complete"]], [&json!(id), &json!(false)]);
    cluster.kill_servers(&[0, 1, 2, 3]);
    let ui = TestUi::launch(&source);
    let action = format!("dismiss?id={}", warning["id"].as_str().unwrap());
    ui.get("sent").expect(200, &action);
    ui.post(&action, "").expect(303, "location");
    assert!(!ui.get("").text.contains("may have been missed"));
}
