//! A source is done at Accepted, however long the delivery takes.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::TcpListener,
    process::{Command, Stdio},
    thread,
};

use qcf_client::Network;
use serde_json::json;

use crate::{
    harness::{Output, TestCluster, run_program, wait_until},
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

#[test]
fn waiting_send_that_is_accepted_and_gets_no_receipt_exits_with_4() {
    let cluster = TestCluster::launch_with(4, |spec| spec.period_ms = 3000);
    let [source, probe] = ["source", "probe"].map(|name| cluster.create_client(name));
    let get_period = || probe.send(REPORTER, "")["period"].as_u64().unwrap();
    // The receipt comes first if the signal is late.
    wait_until("a send is stopped between its acceptance and its receipt", || {
        let mut send = source.build_command(&["send", REPORTER, "--note", "tip", "--yes"]).0;
        let mut send = send.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(send.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(lines.any(|line| line.starts_with("Accepted.")));
        let send_signal = |name| {
            run_program(Command::new("sh").args(["-c", &format!("kill -{name} {}", send.id())]))
        };
        send_signal("STOP");
        let period = get_period();
        wait_until("the servers have deleted its period", || get_period() > period + 3);
        send_signal("CONT");
        let (stderr, output) = (String::from_iter(lines), send.wait_with_output().unwrap());
        let stdout = String::from_utf8(output.stdout).unwrap();
        let output = Output { exit_code: output.status.code(), stdout, stderr };
        let entry = source.run(&["outbox"]).expect_json(0)["entries"]
            .as_array()
            .unwrap()
            .last()
            .unwrap()
            .clone();
        let is_saved = entry["outcome"] == "saved";
        assert_eq!(output.exit_code, Some(if is_saved { 0 } else { 4 }), "{output:?}");
        assert!(
            is_saved || (entry["is_accepted"] == true && output.stdout.contains("Accepted")),
            "{entry} {output:?}"
        );
        !is_saved
    });
}

#[test]
fn codename_exits_with_4_until_the_backup_of_a_saved_request_is_accepted() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let id = source.send(REPORTER, "tip")["id"].take();
    cluster.kill_servers(&[0, 1]);
    let result = source.run(&["codename"]).expect_json(4);
    assert_eq!(
        [&result["missing_backups"], &result["unconfirmed_requests"]],
        [&json!([id]), &json!([])]
    );
    cluster.start_all();
    (0..4).for_each(|index| cluster.wait_for_server(index, qcf::cluster::ServerState::Active));
    assert_eq!(source.run(&["codename"]).expect_json(0)["missing_backups"], json!([]));
}

/// journal/bugs/fixed/client/version-text.md
#[test]
fn send_through_relays_of_release_0_3_names_the_side_that_must_upgrade() {
    /// The TLS alert `no_application_protocol`, with which those relays answer a ClientHello.
    const ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 120];
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let mut text = fs::read_to_string(&source.network_file).unwrap();
    for relay in Network::parse(&text).unwrap().get_relays() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        text = text.replacen(&relay.address, &listener.local_addr().unwrap().to_string(), 1);
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let _ = stream.write_all(&ALERT).and_then(|()| stream.read_to_end(&mut Vec::new()));
            }
        });
    }
    fs::write(&source.network_file, text).unwrap();
    let output = source.build_command(&["send", REPORTER, "--note", "tip"]).run_text();
    assert_eq!(output.exit_code, Some(3), "{output:?}");
    assert!(
        output.stdout.starts_with("Refused. The network uses an earlier protocol version"),
        "{output:?}"
    );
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
