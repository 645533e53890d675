//! `qcf send --queue`, and the syncs that send its notes.

use serde_json::{Value, json};

use crate::{
    harness::{TestClient, TestCluster, wait_until},
    ui::TestUi,
};

const REPORTER: &str = "reporter@example.org";

/// [`TestCluster::start_all`] brings its clients online.
fn launch_without_relays() -> TestCluster {
    let cluster = TestCluster::launch(4);
    cluster.list_relays().iter().for_each(|relay| relay.kill().unwrap());
    cluster
}

fn queue_note(client: &TestClient, address: &str, note: &str) -> Value {
    let result = client.run(&["send", address, "--queue", "--note", note]).expect_json(0);
    assert_eq!(result["outcome"], "queued");
    result
}

#[test]
fn queued_note_waits_offline_and_leaves_with_a_later_sync() {
    let cluster = launch_without_relays();
    let [reporter, source, reader] =
        ["reporter", "source", "reader"].map(|it| cluster.create_client(it));
    assert_eq!(queue_note(&source, REPORTER, "kept")["stands_out"], false);
    let cancelled = queue_note(&source, "other@example.org", "cancelled");
    assert_eq!(cancelled["stands_out"], true);
    source.run(&["delete", cancelled["draft_id"].as_str().unwrap()]).expect_json(0);
    let drafts = source.run(&["outbox"]).expect_json(0)["drafts"].take();
    assert_eq!(
        (&drafts[0]["note"], &drafts[0]["is_queued"], &drafts[1]),
        (&json!("kept"), &json!(true), &Value::Null)
    );
    let text = source.build_command(&["outbox"]).run_text().stdout;
    assert!(text.contains("queued for `qcf sync`") && !text.contains("is empty"), "{text}");
    let other_source = cluster.create_client("other-source");
    queue_note(&other_source, REPORTER, "unsent");
    let output = other_source.build_command(&["codename"]).run_text();
    assert_eq!(output.exit_code, Some(4), "{output:?}");
    assert!(output.stdout.contains("A queued note has not left this device"), "{output:?}");
    assert!(!output.stdout.contains("may not have arrived"), "{output:?}");

    cluster.start_all();
    reporter.register(REPORTER);
    assert_eq!(reader.run(&["sync"]).expect_json(0)["upload"]["is_confirmed"], true);
    wait_until("a sync has sent the note", || {
        let sync = source.run(&["sync"]).expect_json(0);
        assert_eq!(
            (sync["checks"].as_array().unwrap().len(), &sync["stands_out"]),
            (1, &json!(false))
        );
        sync["upload"]["queued_count"] == 0
    });
    let mut notes = Vec::new();
    wait_until("the reporter has the note", || {
        notes = reporter.fetch_notes();
        !notes.is_empty()
    });
    assert_eq!(notes, ["kept"]);
    let get_entry = |arguments: &[&str]| source.run(arguments).expect_json(0)["entries"][0].take();
    let entry = get_entry(&["outbox"]);
    assert_eq!((&entry["outcome"], &entry["is_accepted"]), (&json!("unknown"), &json!(true)));
    wait_until("the receipt is collected", || {
        get_entry(&["outbox", "--collect"])["outcome"] == "saved"
    });
}

#[test]
fn page_queues_lists_cancels_and_syncs() {
    let cluster = launch_without_relays();
    let source = cluster.create_client("source");
    let ui = TestUi::launch(&source);
    let queue_form = |note| ui.submit_draft(&format!("address={REPORTER}&note={note}&queue=true"));
    queue_form("kept").expect(200, "Queued. Nothing has left this device.");
    let page = queue_form("cancelled");
    let cancel_action = format!("delete-draft?id={}", page.find_between("delete-draft?id=", "\""));
    ui.get("sent").expect(200, "cancelled");
    ui.post(&cancel_action, "is_cancellation=true").expect(303, "location: cancelled");
    queue_form("").expect(200, "Queue anyway");

    cluster.start_all();
    wait_until("a sync has sent the note", || {
        ui.post("sync", "").expect(303, "location: sent");
        ui.get("sent").text.contains("Sent a queued note")
    });
    let entries = source.run(&["outbox"]).expect_json(0)["entries"].take();
    assert_eq!((&entries[0]["note"], &entries[1]), (&json!("kept"), &Value::Null));
    let page = ui.get(&format!("record?id={}", entries[0]["id"].as_str().unwrap()));
    page.expect(200, "Collect the receipt");
}

/// journal/bugs/fixed/page/page-108.md and page-110.md
#[test]
fn page_tells_the_queue_from_sent_notes_and_says_why_a_button_has_done_nothing() {
    let cluster = TestCluster::launch_with(4, |spec| spec.slot_settings.slot_s = 3600);
    let source = cluster.create_client("source");
    queue_note(&source, REPORTER, "accepted");
    wait_until("a sync has sent the note", || {
        source.run(&["sync"]).expect_json(0)["upload"]["queued_count"] == 0
    });
    queue_note(&source, REPORTER, "waiting");
    let ui = TestUi::launch(&source);
    let page = ui.get("sent");
    let id = page.find_between("href=\"record?id=", "\"");
    let collect = || {
        let response = ui.post(&format!("collect?id={id}"), "");
        ui.get(response.find_between("location: ", "\r")).text
    };
    let early_text = collect();
    cluster.list_relays().iter().for_each(|relay| relay.kill().unwrap());
    let outage_text = std::thread::scope(|scope| {
        scope.spawn(|| ui.post("sync", ""));
        collect()
    });
    let profile = qcf_client::Profile::open(&source.profile, None).unwrap();
    let status = profile.get_outbox_entry(&id.parse().unwrap()).unwrap().unwrap().status;
    let thread_time = qcf_client::explanation::format_time(status.find_send_time_ms().unwrap());
    let results = [
        page.text.contains(&format!("<small>{}", &thread_time[.."2000-01-01 00:00".len()])),
        page.find_between("Queued: open one", ">accepted<").contains("<h2>"),
        page.text.contains("that you gave `qcf ui`"),
        early_text.contains("There is no receipt yet"),
        outage_text.contains("the network did not answer"),
        ui.get("sent").text.contains("has failed. This device cannot reach the network"),
    ];
    assert_eq!(results, [true; 6]);
}

/// journal/bugs/fixed/client/clients-10.md
#[cfg(target_os = "linux")]
#[test]
fn sync_beyond_its_time_budget_reports_no_state_of_the_queue() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    queue_note(&source, REPORTER, "kept");
    let mut holder = crate::terminal::lock_profile(&source.profile, "IMMEDIATE");
    let sync = source.run(&["sync", "--time-budget-s", "1"]);
    holder.wait().unwrap();
    // An overloaded machine can also miss the timeout of the last read, which is an error.
    let result: Value = serde_json::from_str(&sync.stdout).unwrap();
    if !sync.stdout.contains("the disk did not answer within the time budget") {
        let fields = (result.get("upload"), result.get("stands_out"));
        assert_eq!(fields, (Some(&Value::Null), Some(&Value::Null)), "{result}");
    }
}

/// journal/bugs/fixed/client/history-107.md
#[test]
fn accepted_note_stays_accepted_while_its_backup_is_missing() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    queue_note(&source, REPORTER, "accepted");
    wait_until("a sync has sent the note", || {
        source.run(&["sync"]).expect_json(0)["upload"]["queued_count"] == 0
    });
    cluster.list_relays().iter().for_each(|relay| relay.kill().unwrap());
    source.run(&["codename"]).expect_json(4);
    let entry = source.run(&["outbox"]).expect_json(0)["entries"][0].take();
    assert_eq!((&entry["is_accepted"], &entry["is_backed_up"]), (&json!(true), &json!(false)));
}

/// journal/bugs/fixed/page/page-106.md
#[test]
fn codename_and_wipe_say_that_a_queued_note_waits_for_a_sync() {
    let cluster = launch_without_relays();
    let source = cluster.create_client("source");
    queue_note(&source, REPORTER, "queued");
    source.run(&["codename"]).expect_json(4);
    let ui = TestUi::launch(&source);
    ui.get("codename").expect(200, "A queued note waits for a sync");
    ui.get("profile").expect(200, "The queue holds 1 note.");
}

/// journal/bugs/fixed/client/direct-301.md and codename-1.md
#[test]
fn queued_note_stays_queued_after_a_declined_send_and_is_a_failed_draft_after_a_refused_one() {
    let cluster = launch_without_relays();
    let source = cluster.create_client("source");
    // Its hidden character needs a confirmation.
    let send =
        |options: &[&'static str]| [&["send", REPORTER, "--note", "t\u{200b}ip"], options].concat();
    let draft_id = source.run(&send(&["--yes", "--queue"])).expect_json(0)["draft_id"].take();
    let output = source.build_command(&send(&[])).run_text();
    assert!(output.stderr.contains("The note is still queued"), "{output:?}");
    let failed_id = source.run(&send(&["--yes"])).expect_json(3)["draft_id"].take();
    assert_eq!(source.run(&["codename"]).expect_json(4)["failed_drafts"], json!([failed_id]));
    TestUi::launch(&source).get("codename").expect(200, ">Not sent<");
    source.run(&["delete", draft_id.as_str().unwrap()]).expect_json(0);
    source.run(&["codename"]).expect_json(0);
}
