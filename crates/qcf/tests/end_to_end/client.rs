//! The client commands against a cluster of real processes.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
    thread,
    time::Duration,
};

use qcf_client::{Profile, SendStatus};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{TestClient, TestCluster, wait_until};

const ADA: &str = "ada@news.example";
const BOB: &str = "bob@firm.example";

fn register_client(cluster: &TestCluster, name: &str, address: &str) -> TestClient {
    let client = cluster.create_client(name);
    client.register(address);
    client
}

/// Returns the messages of `kind` in the output of `fetch` or `inbox`.
fn list_messages(output: &Value, kind: &str) -> Vec<Value> {
    output["messages"]
        .as_array()
        .unwrap()
        .iter()
        .filter(|message| message["kind"] == kind)
        .cloned()
        .collect()
}

fn get_id(output: &Value) -> &str {
    output["id"].as_str().unwrap()
}

#[test]
fn request_is_saved_fetched_answered_and_deleted() {
    const NOTE: &str = "-Zürich\n\u{1b}[2J docs";
    let cluster = TestCluster::launch(4);
    let (reporter, source) =
        (register_client(&cluster, "reporter", ADA), cluster.create_client("source"));
    let receipt_path = cluster.get_path("receipt");
    let send = source
        .build_command(&["send", "Ada <ADA@News.Example>", "--yes"])
        .with_option("--receipt", &receipt_path);
    let sent = send.with_stdin(format!("\u{feff}{NOTE}\r\n").as_bytes()).run_json().expect_json(0);
    assert_eq!((&sent["outcome"], &sent["address"]), (&json!("saved"), &json!(ADA)));
    assert_eq!(source.run(&["address", ADA]).expect_json(0)["mailbox"], sent["mailbox"]);

    let verify = || source.run(&["receipt", "verify", receipt_path.to_str().unwrap()]);
    let (receipt, fetched) = (verify().expect_json(0), reporter.run(&["fetch"]).expect_json(0));
    let request = &list_messages(&fetched, "request")[0];
    for field in ["id", "period", "mailbox", "position"] {
        assert_eq!((&receipt[field], &request[field]), (&sent[field], &sent[field]), "{field}");
    }
    assert_eq!((&request["note"], &request["sender"]), (&json!(NOTE), &Value::Null));
    assert!(reporter.fetch_notes().is_empty());
    let inbox_text = reporter.build_command(&["inbox"]).run_text().stdout;
    assert!(inbox_text.contains("Zürich") && !inbox_text.contains('\u{1b}'), "{inbox_text}");

    let mut bytes = fs::read(&receipt_path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&receipt_path, bytes).unwrap();
    assert_eq!(verify().expect_json(1)["valid"], false);
    source
        .run(&["receipt", "export", get_id(&sent), receipt_path.to_str().unwrap()])
        .expect_json(0);
    assert_eq!(verify().expect_json(0), receipt);

    let replied =
        reporter.run(&["reply", &get_id(&sent)[..12], "--note", "Call me"]).expect_json(0);
    let fetched = source.run(&["fetch", "--request", get_id(&sent)]).expect_json(0);
    let reply = &list_messages(&fetched, "reply")[0];
    assert!(replied["session_key"].is_string());
    assert_eq!(
        (&reply["note"], &reply["session_key"]),
        (&json!("Call me"), &replied["session_key"])
    );

    reporter
        .run(&["delete", get_id(&sent), &"f".repeat(64)])
        .expect_error(2, "nothing with this id");
    let last_messages = &reporter.run(&["inbox", "--last", "1"]).expect_json(0)["messages"];
    let mut answered_request = request.clone();
    answered_request["is_read"] = true.into();
    answered_request["is_answered"] = true.into();
    assert_eq!(last_messages, &json!([answered_request]));
    let found = reporter.run(&["inbox", "--search", "zurich", "--read"]).expect_json(0);
    assert_eq!((&found["messages"], &found["unread_count"]), (last_messages, &json!(1)));
    let notice_ids = reporter.run(&["mark", "read", "--unread"]).expect_json(0)["marked"].take();
    reporter.run(&["mark", "unread", get_id(&sent)]).expect_json(0);
    assert_eq!(reporter.run(&["delete", "--read"]).expect_json(0)["deleted"], notice_ids);
    reporter.run(&["delete", get_id(&sent), &get_id(&sent)[..8]]).expect_json(0);
    assert!(list_messages(&reporter.run(&["inbox"]).expect_json(0), "request").is_empty());
    reporter
        .run(&["reply", get_id(&sent), "--note", "again"])
        .expect_error(2, "nothing with this id");
}

#[test]
fn watch_shows_a_named_request_and_warns_of_another_device() {
    let cluster = TestCluster::launch(4);
    let (ada, bob) = (register_client(&cluster, "ada", ADA), register_client(&cluster, "bob", BOB));
    let output_path = cluster.get_path("watch.txt");
    let mut watch = ada.build_command(&["watch", "--interval-s", "1"]).0;
    let _watch = KillOnDrop(
        watch
            .stdout(fs::File::create(&output_path).unwrap())
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    );
    let has_output = |text| fs::read_to_string(&output_path).unwrap().contains(text);

    let sent = bob.run(&["send", ADA, "--named", "--note", "It is me"]).expect_json(0);
    wait_until("watch prints the sender", || {
        has_output("Request from bob@firm.example (verified)")
    });
    assert!(!has_output("WARNING"));
    let replied = ada.run(&["reply", get_id(&sent), "--note", "Hello"]).expect_json(0);
    let fetched = bob.run(&["fetch"]).expect_json(0);
    assert_eq!(list_messages(&fetched, "reply")[0]["session_key"], replied["session_key"]);

    register_client(&cluster, "intruder", ADA);
    wait_until("watch prints the warning", || has_output("WARNING"));
    let empty_list = ada.run(&["inbox", "--last", "0"]);
    assert!(empty_list.stderr.contains("Another device registered"), "{empty_list:?}");
}

#[test]
fn watch_warns_of_a_device_whose_notice_another_command_has_listed() {
    let cluster = TestCluster::launch(4);
    let ada = register_client(&cluster, "ada", ADA);
    register_client(&cluster, "intruder", ADA);
    ada.run(&["fetch"]).expect_json(0);
    let devices = ada.run(&["devices"]).expect_json(0)["devices"].take();
    let id = get_id(devices.as_array().unwrap().iter().find(|it| it["is_own"] == false).unwrap());
    ada.run(&["devices", "--trust", id]).expect_json(0);
    let output_path = cluster.get_path("watch.txt");
    let mut watch = ada.build_command(&["watch", "--interval-s", "1"]).0;
    watch.stdout(Stdio::null()).stderr(fs::File::create(&output_path).unwrap());
    let _watch = KillOnDrop(watch.spawn().unwrap());
    let has_output = |text| fs::read_to_string(&output_path).unwrap().contains(text);
    wait_until("the watch has started", || has_output("Ctrl-C stops"));
    assert!(!has_output("Another device registered"));
    ada.run(&["devices", "--distrust", id]).expect_json(0);
    wait_until("watch prints the warning", || has_output("Another device registered"));
}

#[test]
fn without_a_quorum_a_send_is_refused_and_a_fetch_is_stale() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) =
        (register_client(&cluster, "reporter", ADA), cluster.create_client("source"));
    source.send(ADA, "before");
    cluster.kill_servers(&[0, 1]);
    let (sent, fetched) = thread::scope(|scope| {
        let send = scope.spawn(|| source.run(&["send", ADA, "--note", "during"]).expect_json(3));
        let fetched = reporter.run(&["fetch"]).expect_json(5);
        (send.join().unwrap(), fetched)
    });
    assert_eq!((&sent["outcome"], &sent["position"]), (&json!("refused"), &Value::Null));
    assert_eq!(fetched["freshness"], "stale");

    cluster.start_all();
    source.send(ADA, "after");
    reporter.fetch_notes();
    let requests = list_messages(&reporter.run(&["inbox"]).expect_json(0), "request");
    assert_eq!(
        requests.iter().map(|request| &request["note"]).collect::<Vec<_>>(),
        ["before", "after"]
    );
}

#[test]
fn kill_at_any_moment_loses_and_repeats_nothing() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) =
        (register_client(&cluster, "reporter", ADA), cluster.create_client("source"));
    for delay_ms in (0..20).map(|step| 2 * step * step) {
        let spawn = |client: &TestClient, arguments: &[&str]| {
            KillOnDrop(
                client
                    .build_command(arguments)
                    .0
                    .stdout(Stdio::null())
                    .stderr(Stdio::null())
                    .spawn()
                    .unwrap(),
            )
        };
        let _commands =
            [spawn(&source, &["send", ADA, "--note", "killed"]), spawn(&reporter, &["fetch"])];
        thread::sleep(Duration::from_millis(delay_ms));
    }
    source.send(ADA, "last");
    let mut outbox = Value::Null;
    wait_until("every outcome is final", || {
        outbox = source.run(&["outbox"]).expect_json(0);
        outbox["entries"].as_array().unwrap().iter().all(|entry| entry["final"] == true)
    });
    let saved_entries = outbox["entries"].as_array().unwrap().iter();
    let mut saved_ids: Vec<_> =
        saved_entries.filter(|entry| entry["outcome"] == "saved").map(get_id).collect();
    reporter.fetch_notes();
    let requests = list_messages(&reporter.run(&["inbox"]).expect_json(0), "request");
    let mut fetched_ids: Vec<_> = requests.iter().map(get_id).collect();
    saved_ids.sort();
    fetched_ids.sort();
    assert_eq!(fetched_ids, saved_ids);
}

#[test]
fn source_quits_after_the_acceptance_and_gets_the_receipt_in_every_interface() {
    let cluster = TestCluster::launch_with(4, |spec| spec.slot_settings.slot_s = 5);
    let reporter = register_client(&cluster, "reporter", ADA);
    let names = ["outbox", "sync", "ui", "watch"];
    let sources = names.map(|name| cluster.create_client(name));
    for (source, name) in sources.iter().zip(names).skip(1) {
        let output = source.run(&["send", ADA, "--note", name, "--no-wait"]);
        assert!(output.stderr.contains("slots of 5 s are too short"), "{output:?}");
        let sent = output.expect_json(4);
        assert!(sent["outcome"] == "unknown" && sent["receipt_due_ms"].is_u64(), "{sent}");
    }

    let mut send = sources[0].build_command(&["send", ADA, "--note", "outbox", "--json"]).0;
    let mut process = send.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(process.stderr.as_mut().unwrap()).lines();
    assert!(
        lines.any(|line| line
            .unwrap()
            .contains("The servers have it, and will deliver it at about"))
    );
    kill_process(Pid::from_child(&process), Signal::INT).unwrap();
    let output = process.wait_with_output().unwrap();
    let sent: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(4), "{sent}");
    assert!(sent["is_accepted"] == true && sent["receipt_due_ms"].is_u64(), "{sent}");

    for (source, name) in sources.iter().zip(names) {
        let mut command = source.build_command(&[name]).0;
        command.stdout(Stdio::null()).stderr(Stdio::null());
        let (mut process, profile) =
            (KillOnDrop(command.spawn().unwrap()), Profile::open(&source.profile, None).unwrap());
        wait_until(&format!("`qcf {name}` has collected the receipt"), || {
            if process.0.try_wait().unwrap().is_some() {
                process = KillOnDrop(command.spawn().unwrap());
            }
            matches!(profile.list_outbox().unwrap()[0].status, SendStatus::Saved(_))
        });
    }
    let mut notes = reporter.fetch_notes();
    notes.sort();
    assert_eq!(notes, names);
}

#[test]
fn bad_input_is_named() {
    let cluster = TestCluster::launch(4);
    let client = cluster.create_client("source");
    client.run(&["send", "no-at-sign", "--note", "x"]).expect_error(2, "invalid address");
    client.run(&["send", ADA, "--note", &"é".repeat(2561)]).expect_error(2, "2561 characters");
    client
        .build_command(&["send", ADA])
        .with_stdin(b"\xff\xfe")
        .run_json()
        .expect_error(2, "UTF-8");
    client.run(&["send", "ada@news.exmaple", "--note", "x"]).expect_error(2, "mean news.example?");
    client.run(&["send", ADA]).expect_error(2, "The note is empty");
    for arguments in [&["delete"][..], &["delete", "--search", " "]] {
        assert_eq!(client.run(arguments).exit_code, Some(2));
    }
    client.run(&["send", ADA, "--named", "--note", "x"]).expect_error(2, "no registered address");
    for path in ["absent/receipt", "absent/", "mail"] {
        let send = client.build_command(&["send", ADA, "--note", "x"]);
        send.with_option("--receipt", cluster.get_path(path)).run_json().expect_error(2, "receipt");
    }
    client.run(&["send", ADA, "--note", "x", "--socks5", "9050"]).expect_error(2, "HOST:PORT");
    assert!(cluster.create_client("mistyped").run(&["inbox"]).stderr.contains("held no profile"));
    client.run(&["fetch"]).expect_error(2, "no mailbox");
    client.run(&["delete", "xyz"]).expect_error(2, "hexadecimal");
    assert_eq!(client.run(&["outbox"]).expect_json(0)["entries"], json!([]));

    let (writer, long_note) = (cluster.create_client("writer"), "x".repeat(5121));
    writer.run(&["send", ADA, "--note", &long_note]).expect_error(2, "kept as a draft");
    let send = writer.build_command(&["send", ADA]).with_stdin(long_note.as_bytes());
    send.run_json().expect_error(2, "kept as a draft");
    let drafts = writer.run(&["outbox"]).expect_json(0)["drafts"].take();
    assert_eq!((&drafts[0]["note"], drafts.get(1)), (&json!(long_note), None));
    let edit = writer.build_command(&[
        "send",
        "bob@news.example",
        "--edit",
        "--draft",
        drafts[0]["id"].as_str().unwrap(),
    ]);
    edit.with_stdin(b"short").run_json().expect_json(0);
    let outbox = writer.run(&["outbox"]).expect_json(0);
    assert_eq!(outbox["entries"][0]["address"], "bob@news.example");
    assert_eq!((&outbox["entries"][0]["note"], &outbox["drafts"]), (&json!("short"), &json!([])));

    client
        .build_command(&["passphrase"])
        .with_variable("QCF_NEW_PASSPHRASE", "open sesame")
        .run_json()
        .expect_json(0);
    let list_inbox = |passphrase| {
        client.build_command(&["inbox"]).with_variable("QCF_PASSPHRASE", passphrase).run_json()
    };
    client.run(&["inbox"]).expect_error(2, "encrypted");
    list_inbox("open").expect_error(2, "passphrase is wrong");
    list_inbox("open sesame").expect_json(0);

    let fetch = client
        .build_command(&["fetch"])
        .with_option("--network", client.profile.join("profile.db"));
    fetch.run_json().expect_error(2, "network file");
    fs::write(client.profile.join("profile.db"), "").unwrap();
    client.run(&["inbox"]).expect_error(2, "damaged");
}

/// Sends SIGKILL to the process when it is dropped.
struct KillOnDrop(std::process::Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
