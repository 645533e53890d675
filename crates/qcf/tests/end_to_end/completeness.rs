//! What the commands and the page say that a profile has read.

use serde_json::{Value, json};

use crate::{
    harness::{TestClient, TestCluster, wait_until},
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
fn fetch_is_stale_until_repeating_it_has_checked_every_mailbox() {
    let cluster = TestCluster::launch(4);
    let ada = create_profile_with_reply(&cluster);
    let text = ada.build_command(&["fetch"]).run_text();
    assert_eq!(text.exit_code, Some(5));
    assert!(text.stdout.contains("2 of 3 mailboxes are unchecked"), "{text:?}");
    let inbox = ada.run(&["inbox"]).expect_json(0);
    assert_eq!(
        [&inbox["unchecked_mailbox_count"], &inbox["is_complete"]],
        [&json!(2), &json!(false)]
    );

    for (exit_code, unchecked_count, notes) in
        [(5, 2, &[][..]), (5, 1, &["the answer"]), (0, 0, &[])]
    {
        let fetch = ada.run(&["fetch"]).expect_json(exit_code);
        assert_eq!(fetch["freshness"], if exit_code == 0 { "fresh" } else { "stale" });
        assert_eq!(fetch["unchecked_mailbox_count"], unchecked_count);
        assert_eq!(list_notes(&fetch), notes);
    }
    assert!(ada.build_command(&["inbox"]).run_text().stdout.contains("Complete up to"));

    let outbox = ada.run(&["outbox"]).expect_json(0);
    assert_eq!(outbox["entries"][0]["note"], "first");
    let id = outbox["entries"][0]["id"].as_str().unwrap();
    let fetch = ada.run(&["fetch", "--request", id]).expect_json(0);
    assert_eq!(
        [&fetch["freshness"], &fetch["unchecked_mailbox_count"]],
        [&json!("fresh"), &json!(2)]
    );
}

#[test]
fn page_is_fresh_only_when_every_mailbox_is_checked() {
    let cluster = TestCluster::launch(4);
    // No background fetch comes in time, so each is one press of the button.
    let ui = TestUi::launch_with_interval(&create_profile_with_reply(&cluster), u32::MAX);
    wait_until("the page is served", || ui.get("").text.contains("3 of 3 mailboxes"));
    for _round in 0..2 {
        for label in ["2 of 3 mailboxes", "2 of 3 mailboxes", "1 of 3 mailboxes", "Complete up to"]
        {
            ui.post("fetch", "").expect(303, "location");
            let page = ui.get("");
            page.expect(200, label);
            assert_eq!(page.text.contains(">Fresh<"), label == "Complete up to");
        }
    }
    ui.get("").expect(200, "the answer");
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
