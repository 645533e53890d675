//! Sends through a cluster whose servers mix, with the commands that a user runs.

use serde_json::{Value, json};

use crate::{
    harness::{TestCluster, wait_until},
    ui::TestUi,
};

const ADDRESS: &str = "ada@news.example";

fn launch_cluster() -> TestCluster {
    TestCluster::launch_by_command(4, &["--users", "4000", "--relay-delay-ms", "0"])
}

#[test]
fn a_request_and_its_reply_arrive_with_receipts_that_verify_offline() {
    let cluster = launch_cluster();
    assert_eq!(cluster.run_cluster_command(&["status"]).expect_json(0)["mixes"], json!([]));
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    let path = cluster.get_path("receipt");
    let path = path.to_str().unwrap();
    let sent =
        source.run(&["send", ADDRESS, "--note", "first contact", "--receipt", path]).expect_json(0);
    assert_eq!((&sent["outcome"], &sent["is_accepted"]), (&json!("saved"), &json!(true)));

    reporter.register(ADDRESS);
    let fetch = reporter.run(&["fetch"]).expect_json(0);
    let request =
        fetch["messages"].as_array().unwrap().iter().find(|it| it["kind"] == "request").unwrap();
    assert_eq!(
        (&request["note"], &request["position"]),
        (&json!("first contact"), &sent["position"])
    );
    reporter.run(&["reply", request["id"].as_str().unwrap(), "--note", "go on"]).expect_json(0);
    assert_eq!(source.fetch_notes(), ["go on"]);

    cluster.run_cluster_command(&["down"]).expect_json(0);
    let receipt = reporter.run(&["receipt", "verify", path]).expect_json(0);
    for field in ["id", "period", "mailbox", "position", "signers"] {
        assert_eq!(receipt[field], sent[field], "{field}");
    }
    cluster.run_cluster_command(&["up"]).expect_json(0);
    source.send(ADDRESS, "after a restart");
    assert_eq!(reporter.fetch_notes(), ["after a restart"]);
}

#[test]
fn no_wait_ends_at_the_acceptance_and_the_outbox_collects_the_receipt() {
    let cluster = launch_cluster();
    let source = cluster.create_client("source");
    let sent = source.run(&["send", ADDRESS, "--note", "one", "--no-wait"]).expect_json(4);
    assert_eq!((&sent["is_accepted"], &sent["position"]), (&json!(true), &Value::Null));
    assert!(sent["signers"].as_array().unwrap().len() >= 3, "{sent}");

    let output = source.build_command(&["send", ADDRESS, "--note", "two", "--no-wait"]).run_text();
    let text = format!("{}{}", output.stdout, output.stderr);
    assert!(
        output.stdout.starts_with("Accepted") && !text.to_lowercase().contains("unknown"),
        "{text}"
    );
    assert!(text.contains("You are done") && text.contains("will deliver it at about"), "{text}");
    assert!(text.contains("the servers add 0.007 cover records"), "{text}");

    wait_until("both sends are saved", || {
        let outbox: Value = serde_json::from_str(&source.run(&["outbox"]).stdout).unwrap();
        outbox["entries"].as_array().unwrap().iter().filter(|it| it["outcome"] == "saved").count()
            == 2
    });
}

#[test]
fn the_page_warns_of_little_cover_and_says_that_an_accepted_source_is_done() {
    let arguments = ["--users", "4000", "--slot-s", "600"];
    let cluster = TestCluster::launch_by_command(4, &arguments);
    let ui = TestUi::launch(&cluster.create_client("source"));
    let form = ui.get("write").text;
    let location = form.split_once("location: ").unwrap().1.lines().next().unwrap();
    ui.get(location).expect(200, "the servers add 4.000 cover records");
    ui.post("write", &format!("address={ADDRESS}&note=waiting"));
    wait_until("the request is accepted", || ui.get("sent").text.contains(">Accepted<"));
    let list = ui.get("sent").text;
    let query = list.split_once("href=\"record").unwrap().1.split('"').next().unwrap();
    ui.get(&format!("record{query}")).expect(200, "You are done, and can go offline");
}
