//! What `qcf send`, `qcf outbox` and the page say of a send whose output, receipt or backup fails.

#[cfg(target_os = "linux")]
mod acceptance;

use std::{
    fs::{self, File, Permissions},
    os::unix::fs::PermissionsExt,
    sync::Arc,
};

use async_trait::async_trait;
use qcf_client::{
    ClaimedDraft, Client, Core, Digest, Draft, Network, Outcome, Recipient,
    core::Timing,
    transport::{
        ErrorKind, OperationContext, Pooling, RelayTransport, Transport, TransportError,
        TransportResponse,
    },
};
use qcf_protocol::{Descriptor, EpochRange, Request, mixing::MixingRequest};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::{
    harness::{TestClient, TestCluster},
    ui::TestUi,
};

const REPORTER: &str = "ada@news.example";

/// Loses its link between the terms of a send and its upload.
struct OfflineUploadTransport(RelayTransport);

#[async_trait]
impl Transport for OfflineUploadTransport {
    async fn connect(&self, context: &OperationContext) -> Result<(), TransportError> {
        self.0.connect(context).await
    }

    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        if matches!(request, Request::Mixing(it) if matches!(**it, MixingRequest::Submit(_))) {
            let kind = ErrorKind::RelayUnavailable("offline".into());
            return Err(TransportError { kind, was_sent: false });
        }
        self.0.call(server, request, context).await
    }

    async fn fetch_transitions(
        &self,
        epochs: EpochRange,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        self.0.fetch_transitions(epochs, context).await
    }
}

/// Starts a send that stays before its first network call until the result is dropped.
fn claim_draft(source: &TestClient, note: &str) -> (Digest, ClaimedDraft) {
    let draft = Draft::new(Recipient::Address { address: REPORTER.into(), is_named: false }, note);
    (draft.id, source.open_client().claim_draft(draft).unwrap())
}

fn list_outcomes(outbox: &Value) -> Value {
    outbox["entries"].as_array().unwrap().iter().map(|entry| entry["outcome"].clone()).collect()
}

#[test]
fn unknown_send_is_resolved_on_request_and_that_is_offered_before_a_resend() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let ids = ["first", "second", "third"].map(|note| source.send_without_receipt(REPORTER, note));
    let outbox = source.run(&["outbox"]).expect_json(0);
    assert_eq!(list_outcomes(&outbox), json!(["unknown", "unknown", "unknown"]));
    source.run(&["send", "--draft", &ids[0]]).expect_error(2, "qcf outbox --search");
    let outbox = source.run(&["outbox", "--search", &ids[0][..8]]).expect_json(0);
    assert_eq!(list_outcomes(&outbox), json!(["saved", "unknown", "unknown"]));
    assert_eq!(outbox["drafts"], json!([]));

    let ui = TestUi::launch(&source);
    let form = format!("address={REPORTER}&note=second");
    let response = ui.post("write", &form).text;
    let location = response.lines().find_map(|line| line.strip_prefix("location: ")).unwrap();
    ui.get(location).expect(200, "You have sent this note before");
    let (page, action) = (format!("record?id={}", ids[1]), format!("search-logs?id={}", ids[1]));
    ui.get(&page).expect(200, &action);
    ui.post(&action, "").expect(303, &page);
    ui.get(&page).expect(200, "Download the receipt");
    let outbox = source.run(&["outbox"]).expect_json(0);
    assert_eq!(list_outcomes(&outbox), json!(["saved", "saved", "unknown"]));

    source.run(&["send", "--draft", &ids[2], "--yes"]).expect_json(0);
    let outbox = source.run(&["outbox", "--search"]).expect_json(0);
    assert_eq!(list_outcomes(&outbox), json!(vec!["saved"; 4]));
}

/// journal/bugs/fixed/page/page-301.md
#[test]
fn page_sends_a_note_that_may_be_lost_again_once_and_after_a_confirmation() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let id = source.send_without_receipt(REPORTER, "tip");
    let (ui, action) = (TestUi::launch(&source), format!("resend?id={id}"));
    ui.get(&format!("record?id={id}")).expect(200, &action);
    let press_button = || ui.post(&action, "").find_between("location: ", "\r").to_owned();
    let link = press_button();
    assert_eq!(press_button(), link);
    ui.get(&link).expect(200, "tip</textarea>");
    let form = format!("draft_id={}&address={REPORTER}&note=tip", link.split_once('=').unwrap().1);
    let page = ui.submit_draft(&form);
    page.expect(200, "You have sent this note before");
    let warning = page.find_between("name=\"confirmed_warning\" value=\"", "\"");
    ui.submit_draft(&format!("{form}&confirmed_warning={warning}")).expect(200, ">Saved<");
    ui.get(&press_button()).expect(200, ">Saved<");
    let outbox = source.run(&["outbox"]).expect_json(0);
    assert_eq!(list_outcomes(&outbox), json!(["unknown", "saved"]));
}

#[test]
fn failed_resend_whose_original_is_found_saved_needs_a_confirmation() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    source.send_without_receipt(REPORTER, "tip");
    let id = claim_draft(&source, "tip").0.to_string();
    let outbox = source.build_command(&["outbox", "--search"]).run_text();
    assert!(outbox.stdout.contains("deliver it twice"), "{outbox:?}");
    source.run(&["send", "--draft", &id]).expect_error(2, "deliver it twice");
    TestUi::launch(&source).get(&format!("write?draft={id}")).expect(200, "deliver it twice");
    source.run(&["send", "--draft", &id, "--yes"]).expect_json(0);
    source.run(&["send", REPORTER, "--note", "tip"]).expect_json(0);
}

#[test]
fn declined_resend_whose_original_is_found_saved_needs_a_confirmation() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    source.send_without_receipt(REPORTER, "tip");
    // A declined resend is stored like this, and its send never starts.
    let draft = Draft::new(Recipient::Address { address: REPORTER.into(), is_named: false }, "tip");
    source.open_client().get_profile().save_draft(&draft).unwrap();
    let id = draft.id.to_string();
    let outbox = source.build_command(&["outbox", "--search"]).run_text();
    assert!(outbox.stdout.contains("deliver it twice"), "{outbox:?}");
    source.run(&["send", "--draft", &id]).expect_error(2, "deliver it twice");
    TestUi::launch(&source).get(&format!("write?draft={id}")).expect(200, "deliver it twice");
    source.run(&["send", "--draft", &id, "--yes"]).expect_json(0);
}

#[test]
fn codename_is_not_ready_while_a_draft_is_being_sent() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let (id, _claimed) = claim_draft(&source, "tip");
    assert_eq!(source.run(&["codename"]).expect_json(4)["unconfirmed_requests"], json!([id]));
    source.run(&["delete", &id.to_string()]).expect_json(0);
    source.run(&["codename"]).expect_json(0);
}

#[test]
fn codename_is_not_ready_while_a_request_has_no_receipt() {
    let cluster = TestCluster::launch(4);
    let (source, file) = (cluster.create_client("source"), cluster.get_path("codename"));
    let id = source.send_without_receipt(REPORTER, "tip");
    let result = source.run(&["codename"]).expect_json(4);
    assert_eq!(
        [&result["missing_backups"], &result["unconfirmed_requests"]],
        [&json!([]), &json!([id])]
    );
    let ui = TestUi::launch(&source);
    ui.get("codename").expect(200, ">Unconfirmed<");
    ui.get("profile").expect(200, "There is no receipt for 1 note");

    fs::write(&file, result["codename"].as_str().unwrap()).unwrap();
    let restore = source.build_command(&["restore", REPORTER, "--temporary"]);
    let restore = restore.with_option("--codename-file", &file).run_text();
    assert!(restore.stdout.contains("does not say whether its request arrived"), "{restore:?}");

    source.run(&["outbox", "--search"]).expect_json(0);
    assert_eq!(source.run(&["codename"]).expect_json(0)["unconfirmed_requests"], json!([]));
    ui.get("codename").expect(200, ">Ready<");
}

#[cfg(target_os = "linux")]
#[test]
fn failing_output_loses_no_codename_and_makes_no_saved_send_a_failure() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(REPORTER);
    let run_send = |note, options: &[&str], is_stdout_full| {
        let arguments = [&["send", REPORTER, "--note", note], options].concat();
        let (mut command, file) = (source.build_command(&arguments), File::create("/dev/full"));
        match is_stdout_full {
            true => command.0.stdout(file.unwrap()),
            false => command.0.stderr(file.unwrap()),
        };
        command.run_text()
    };
    let output = run_send("shown", &["--temporary"], false);
    assert!(output.exit_code == Some(0) && output.stdout.contains("Your codename: "), "{output:?}");
    assert_eq!(run_send("not shown", &["--temporary"], true).exit_code, Some(1));
    run_send("not shown", &["--temporary", "--json"], false).expect_error(1, "nothing was sent");
    assert_eq!(run_send("stored", &[], true).exit_code, Some(0));
    assert_eq!(reporter.fetch_notes(), ["shown", "stored"]);
    let verdict = source.run(&["receipt", "verify", "/dev/null"]).expect_json(1);
    assert_eq!(
        (verdict.get("id"), verdict.get("time_ms")),
        (Some(&Value::Null), Some(&Value::Null))
    );
}

#[test]
fn draft_is_kept_for_an_invalid_address_and_signed_only_with_the_named_option() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(REPORTER);
    source.register("source@firm.example");
    for (option, expected_sender) in
        [("--anonymous", json!(null)), ("--named", json!("source@firm.example"))]
    {
        let send = source.run(&["send", "ada@news..example", "--named", "--note", "tip"]);
        send.expect_error(2, "kept as a draft");
        let draft = source.run(&["outbox"]).expect_json(0)["drafts"][0].take();
        assert_eq!((&draft["note"], &draft["is_named"]), (&json!("tip"), &json!(true)));
        let arguments = ["send", REPORTER, "--draft", draft["id"].as_str().unwrap(), option];
        source.run(&arguments[..4]).expect_error(2, "--anonymous");
        source.run(&arguments).expect_json(0);
        assert_eq!(
            reporter.run(&["fetch"]).expect_json(0)["messages"][0]["sender"],
            expected_sender
        );
    }
}

#[test]
fn edit_of_a_draft_that_was_sent_is_kept_as_a_new_draft() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let sent = source.send(REPORTER, "first");
    let edit =
        source.build_command(&["send", "--draft", sent["draft_id"].as_str().unwrap(), "--edit"]);
    edit.with_stdin(b"second").run_json().expect_error(2, "kept as a draft");
    assert_eq!(source.run(&["outbox"]).expect_json(0)["drafts"][0]["note"], "second");
}

#[test]
fn send_that_awaits_its_slot_is_called_neither_unknown_nor_misaddressed() {
    let cluster = TestCluster::launch_with(4, |spec| spec.slot_settings.slot_s = 3600);
    let (source, file) = (cluster.create_client("source"), cluster.get_path("codename"));
    fs::write(&file, source.run(&["codename"]).expect_json(0)["codename"].as_str().unwrap())
        .unwrap();
    let sent = source.run(&["send", REPORTER, "--note", "tip", "--no-wait"]).expect_json(4);
    let thread = source.build_command(&["thread", sent["id"].as_str().unwrap()]).run_text();
    assert!(thread.stdout.contains("awaiting its receipt"), "{thread:?}");
    let resend = source.run(&["send", "--draft", sent["id"].as_str().unwrap(), "--yes"]);
    resend.expect_error(2, "`qcf outbox` shows its state");
    let restore = source.build_command(&["restore", REPORTER, "--temporary"]);
    let restore = restore.with_option("--codename-file", &file).run_text();
    assert!(restore.stdout.contains("may still be on its way"), "{restore:?}");
}

#[test]
fn directory_that_others_can_list_gets_no_new_profile_and_an_existing_one_gets_a_warning() {
    let cluster = TestCluster::create(4, |_| {});
    let source = cluster.create_client("source");
    let share_directory =
        || fs::set_permissions(&source.profile, Permissions::from_mode(0o755)).unwrap();
    let has_warning = || {
        let output = source.run(&["inbox"]);
        output.expect_json(0);
        output.stderr.contains("give it mode 0700")
    };
    fs::create_dir_all(&source.profile).unwrap();
    share_directory();
    assert!(!has_warning());
    fs::write(source.profile.join("notes"), "").unwrap();
    share_directory();
    assert!(has_warning());
    fs::remove_file(source.profile.join("profile.db")).unwrap();
    source.run(&["inbox"]).expect_error(2, "has mode 0755 and other files");
    assert_eq!(fs::read_dir(&source.profile).unwrap().count(), 1);
}

#[test]
fn wipe_counts_the_note_of_a_refused_entry() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let client = source.open_client();
    let (profile, network) =
        (client.get_profile(), Network::clone(&client.get_core().get_network()));
    let transport =
        OfflineUploadTransport(RelayTransport::new(network.get_relays(), Pooling::PerOperation));
    let core = Core::new(network, Arc::new(transport), Timing::default());
    let client = Client::new(core, profile.clone()).unwrap();
    let draft = Draft::new(Recipient::Address { address: REPORTER.into(), is_named: false }, "tip");
    let report = Runtime::new().unwrap().block_on(client.send_draft(&draft)).unwrap();
    assert!(matches!(report.outcome, Outcome::Refused(_)), "{report:?}");
    assert_eq!(profile.list_drafts().unwrap(), [], "{report:?}");

    let ui = TestUi::launch(&source);
    ui.get("profile").expect(200, "That includes 1 unsent draft.");
    ui.post("wipe", "").expect(422, "Nothing was wiped");
}

/// journal/bugs/fixed/client/advice-1.md
#[test]
fn stopped_temporary_send_gets_one_instruction() {
    use std::{
        io::{BufRead, BufReader},
        process::{Command, Stdio},
    };
    let cluster = TestCluster::launch_with(4, |spec| spec.slot_settings.slot_s = 3600);
    let source = cluster.create_client("source");
    let mut send = source.build_command(&["send", REPORTER, "--note", "tip", "--temporary"]).0;
    let mut send = send.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(send.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.starts_with("Accepted.")));
    let script = format!("kill -TERM {}", send.id());
    assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
    let stderr = String::from_iter(lines);
    let stdout = String::from_utf8(send.wait_with_output().unwrap().stdout).unwrap();
    assert!(stdout.contains("Do not send it again"), "{stdout}");
    assert!(!stderr.contains("send the note again"), "{stderr}");
}

#[test]
fn stated_durations_follow_from_the_network() {
    let cluster = TestCluster::launch_with(4, |spec| spec.period_ms = 2 * 3_600_000);
    let (source, file) = (cluster.create_client("source"), cluster.get_path("codename"));
    fs::write(&file, source.run(&["codename"]).expect_json(0)["codename"].as_str().unwrap())
        .unwrap();
    let restore = source.build_command(&["restore", REPORTER, "--temporary"]);
    for (command, expected) in [
        (source.build_command(&["codename"]), "within 2 hours"),
        (restore.with_option("--codename-file", &file), "over 2 hours old"),
        (source.build_command(&["send", REPORTER, "--note", "tip"]), "keep it for 2 hours"),
    ] {
        let text = command.run_text().stdout;
        assert!(text.contains(expected), "{text}");
        assert!(!text.contains("30 days") && !text.contains("not send it again"), "{text}");
    }
}
