//! A source is done at Accepted, however long the delivery takes.

use std::fs;

use serde_json::json;

use crate::{
    harness::{TestCluster, wait_until},
    terminal::Terminal,
    ui::TestUi,
};

const REPORTER: &str = "ada@news.example";

fn launch_with_long_slots() -> TestCluster {
    TestCluster::launch_with(4, |spec| spec.slot_settings.slot_s = 1200)
}

#[test]
fn with_long_slots_no_command_on_a_terminal_holds_a_source_after_accepted() {
    let cluster = launch_with_long_slots();
    let source = cluster.create_client("source");
    // A terminal would ask for the passphrase of a new profile.
    source.run(&["outbox"]).expect_json(0);
    for options in [&[][..], &["--temporary"]] {
        let arguments = [&["send", REPORTER, "--note", "tip"], options].concat();
        let output = Terminal::spawn(source.build_command(&arguments), 400).expect_exit(4);
        assert!(output.contains("Accepted for") && output.contains("You are done"), "{output}");
        assert!(!output.to_lowercase().contains("unknown"), "{output}");
    }
    let codename = source.run(&["codename"]).expect_json(0);
    assert_eq!([&codename["missing_backups"], &codename["unconfirmed_requests"]], [&json!([]); 2]);

    let sent = source.run(&["send", REPORTER, "--note", "more", "--no-wait"]).expect_json(4);
    assert_eq!([&sent["is_accepted"], &sent["is_backed_up"]], [true; 2]);
    let id = sent["id"].as_str().unwrap();
    for arguments in [&["outbox"][..], &["thread", id]] {
        let output = source.build_command(arguments).run_text();
        let text = output.stdout + &output.stderr;
        assert!(text.contains("accepted") && !text.to_lowercase().contains("unknown"), "{text}");
    }
    let ui = TestUi::launch(&source);
    ui.get(&format!("record?id={id}")).expect(200, "You are done");
    ui.get("codename").expect(200, ">Ready<");
    ui.post("wipe", "").expect(200, "The profile is wiped");
}

#[test]
fn codename_of_a_temporary_send_that_ends_at_accepted_restores_its_outcome() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let arguments = ["send", REPORTER, "--note", "tip", "--temporary", "--no-wait"];
    let sent = source.run(&arguments).expect_json(4);
    assert!(sent["is_accepted"] == true && !source.profile.try_exists().unwrap());

    let file = cluster.get_path("codename");
    fs::write(&file, sent["codename"].as_str().unwrap()).unwrap();
    let restore = || {
        let command = source.build_command(&["restore", REPORTER, "--temporary"]);
        command.with_option("--codename-file", &file)
    };
    let list_entries = || restore().run_json().expect_json(0)["entries"].take();
    wait_until("the backup is delivered", || list_entries() != json!([]));
    let entry = list_entries()[0].take();
    assert_eq!((&entry["id"], &entry["is_accepted"]), (&sent["id"], &json!(true)));
    assert!(restore().run_text().stdout.contains("you need not send any again"));
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    assert_eq!(reporter.fetch_notes(), ["tip"]);
}

#[cfg(feature = "interop-tests")]
#[test]
fn page_prepares_a_send_and_ends_at_accepted_in_chromium() {
    let cluster = launch_with_long_slots();
    crate::ui::run_tab_checks(
        &cluster.create_client("source"),
        &["prepared_send_ends_at_accepted"],
    );
}
