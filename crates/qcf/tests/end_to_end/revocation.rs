//! A reporter cuts off a seized phone, by the command line and in the page.

use std::fs;

use crate::{
    harness::{Output, TestClient, TestCluster, wait_until},
    ui::TestUi,
};

const REPORTER: &str = "ada@news.example";
const COLLEAGUE: &str = "bo@news.example";

fn register_with(client: &TestClient, options: &[&str]) -> Output {
    let command = client.build_command(&[&["register", REPORTER], options].concat());
    command.with_option("--maildir-root", &client.maildir_root).run_json()
}

fn list_mails(client: &TestClient) -> Vec<String> {
    let entries = fs::read_dir(client.maildir_root.join(REPORTER).join("new")).unwrap();
    entries.map(|entry| fs::read_to_string(entry.unwrap().path()).unwrap()).collect()
}

#[test]
fn seized_phone_is_cut_off_and_a_colleague_gets_back_in() {
    let cluster = TestCluster::launch(4);
    let [phone, laptop, source, colleague] =
        ["phone", "laptop", "source", "colleague"].map(|name| cluster.create_client(name));
    phone.register(REPORTER);
    colleague.register(COLLEAGUE);
    source.send(REPORTER, "before");
    assert_eq!(laptop.register(REPORTER)["has_revoked_others"], false);
    let warnings = laptop.build_command(&["devices"]).run_text().stdout;
    assert!(warnings.contains("--revoke-others"), "{warnings}");

    register_with(&laptop, &["--revoke-others"]).expect_error(2, "--yes");
    assert!(!list_mails(&laptop).iter().any(|mail| mail.contains("REVOKE")));
    phone.run(&["send", COLLEAGUE, "--named", "--note", "it is Ada"]).expect_json(0);
    cluster.kill_servers(&[0]);
    let output = register_with(&laptop, &["--revoke-others", "--yes"]);
    assert_eq!(output.expect_json(0)["has_revoked_others"], true);
    assert!(list_mails(&laptop).iter().any(|mail| mail.contains("REVOKE")));
    let receipt = cluster.get_path("receipt");
    let send = source.build_command(&["send", REPORTER, "--note", "after"]);
    send.with_option("--receipt", &receipt).run_json().expect_json(0);
    source.run(&["receipt", "verify", receipt.to_str().unwrap()]).expect_json(0);
    assert_eq!(laptop.fetch_notes(), ["before", "after"]);
    let inbox = laptop.run(&["inbox"]).expect_json(0);
    assert!(inbox["is_complete"] == true && inbox["warnings"] == serde_json::json!([]), "{inbox}");
    let devices = laptop.run(&["devices"]).expect_json(0)["devices"].clone();
    assert_eq!([0, 1, 2].map(|index| devices[index]["is_revoked"].clone()), [false, true, true]);

    phone
        .run(&["send", COLLEAGUE, "--named", "--note", "it is Ada"])
        .expect_error(2, "keys of this device are revoked");
    let fetch = colleague.run(&["fetch"]).expect_json(0);
    let request = fetch["messages"].as_array().unwrap().last().unwrap();
    assert!(request["sender"].is_null() && request["revoked_sender"] == REPORTER, "{request}");
    assert!(colleague.build_command(&["inbox"]).run_text().stdout.contains("NOT verified"));

    for command in ["fetch", "sync"] {
        let fetch = phone.run(&[command]).expect_json(5);
        assert!(fetch["key_status"] == "revoked" && fetch["is_complete"] == false, "{fetch}");
        assert!(!fetch["messages"].to_string().contains("after"));
    }
    phone.register(REPORTER);
    assert_eq!(phone.fetch_notes(), ["before", "after"]);
}

#[test]
fn page_leads_from_an_unknown_device_to_a_confirmed_revocation() {
    let cluster = TestCluster::launch(4);
    let [thief, reporter] = ["thief", "reporter"].map(|name| cluster.create_client(name));
    thief.register(REPORTER);
    reporter.register(REPORTER);
    let ui = TestUi::launch(&reporter);
    ui.get("").expect(200, "href=\"register#revoke\"");
    ui.get("register").expect(200, "id=\"revoke\"");
    let form = format!("address={REPORTER}&revokes_others=true");
    ui.post("register", &form).expect(200, "First secure your email account");
    assert!(!ui.get("register").text.contains("Revoking the other devices"));

    ui.post("register", &format!("{form}&confirms_revocation=true")).expect(303, "location: ");
    ui.get("register").expect(200, "Revoking the other devices");
    let list_revoking_mails =
        || list_mails(&reporter).into_iter().filter(|it| it.contains("REVOKE"));
    wait_until("every server has mailed its code", || list_revoking_mails().count() == 4);
    // The registration continues in a new process.
    drop(ui);
    let ui = TestUi::launch(&reporter);
    let text: String =
        list_revoking_mails().flat_map(String::into_bytes).map(|it| format!("%{it:02x}")).collect();
    ui.post("codes", &format!("text={text}")).expect(303, "location: ");
    wait_until("the page shows the revocation", || {
        ui.get("register").text.contains("Renew the keys")
    });
    ui.get("register").expect(200, ">Revoked<");
    assert!(!ui.get("").text.contains("register#revoke"));

    assert_eq!(thief.run(&["fetch"]).expect_json(5)["key_status"], "revoked");
    TestUi::launch(&thief).get("").expect(200, "Another device revoked this one");

    ui.get("register").expect(200, "Every other device is revoked");
    thief.register(REPORTER);
    reporter.run(&["fetch"]).expect_json(0);
    assert!(!ui.get("register").text.contains("Every other device is revoked"));
}

#[test]
fn follow_up_that_a_revoked_device_can_forge_is_never_shown_as_from_the_same_source() {
    let cluster = TestCluster::launch(4);
    let [reporter, source] = ["reporter", "source"].map(|name| cluster.create_client(name));
    reporter.register(REPORTER);
    let id = source.send(REPORTER, "tip")["id"].as_str().unwrap().to_owned();
    reporter.fetch_notes();
    let continue_thread = || {
        let reply = reporter.run(&["reply", &id, "--note", "go on", "--yes"]).expect_json(0);
        source.fetch_notes();
        source
            .run(&["reply", reply["id"].as_str().unwrap(), "--note", "more", "--yes"])
            .expect_json(0);
        reporter.run(&["fetch"]).expect_json(0)["messages"]
            .as_array()
            .unwrap()
            .last()
            .unwrap()
            .clone()
    };
    let follow_up_id = continue_thread()["id"].as_str().unwrap().to_owned();
    register_with(&reporter, &["--revoke-others", "--yes"]).expect_json(0);

    let inbox = reporter.run(&["inbox"]).expect_json(0);
    let follow_up =
        inbox["messages"].as_array().unwrap().iter().find(|it| it["note"] == "more").unwrap();
    assert_eq!([&follow_up["is_follow_up"], &follow_up["is_unverified_follow_up"]], [false, true]);
    assert!(follow_up["sender_warning"].as_str().unwrap().contains("revoked device"));
    let ui = TestUi::launch(&reporter);
    for text in [
        reporter.build_command(&["inbox"]).run_text().stdout,
        reporter.build_command(&["thread", &id]).run_text().stdout,
        ui.get("").text,
        ui.get(&format!("message?id={follow_up_id}")).text,
    ] {
        let has_warning = text.contains("NOT verified") || text.contains("Unverified follow-up");
        assert!(has_warning && !text.contains("from the same source"), "{text}");
    }
    ui.get(&format!("message?id={id}")).expect(200, "a revoked device may know the thread");
    drop(ui);
    assert_eq!(continue_thread()["is_follow_up"], true);
}

/// journal/bugs/fixed/revocation/page-101.md
#[cfg(feature = "interop-tests")]
#[test]
fn owner_whom_an_intruder_has_revoked_is_warned_of_him_in_chromium() {
    let cluster = TestCluster::launch(4);
    let [intruder, reporter] = ["intruder", "reporter"].map(|name| cluster.create_client(name));
    reporter.register(REPORTER);
    intruder.register(REPORTER);
    reporter.fetch_notes();
    register_with(&intruder, &["--revoke-others", "--yes"]).expect_json(0);
    reporter.run(&["fetch"]).expect_json(5);
    crate::ui::run_tab_checks(&reporter, &["revoking_intruder_is_not_called_cut_off"]);
    let text = reporter.build_command(&["devices"]).run_text().stdout;
    assert_eq!(text.matches("UNKNOWN").count(), 2, "{text}");
    // journal/bugs/fixed/revocation/page-109.md
    crate::ui::run_tab_checks(&reporter, &["warning_leads_to_an_announced_revocation"]);
}
