//! What the command line and the page show before they delete or register, and of other devices.

use std::io::Write;

use qcf_client::{Draft, Recipient};
use qcf_protocol::{note::EncodedNote, thread::MAX_TAGGED_NOTE_SIZE};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};

use crate::{
    harness::{TestClient, TestCluster, wait_until},
    notes::create_text,
    terminal::Terminal,
    ui::TestUi,
};

const REPORTER: &str = "ada@news.example";

/// Returns a follow-up of one record that leaves no room for the tag of its reply.
fn create_incompressible_note() -> String {
    let letters = [
        '\u{100}'..='\u{17e}',
        '\u{410}'..='\u{44f}',
        '\u{1e00}'..='\u{1eff}',
        '\u{4e00}'..='\u{9fa5}',
        '\u{ac00}'..='\u{d7a3}',
        '\u{20000}'..='\u{2a6d6}',
    ];
    let create_note = |seed| {
        let (mut rng, mut note) = (StdRng::seed_from_u64(seed), String::new());
        while note.len() <= MAX_TAGGED_NOTE_SIZE {
            let range = match rng.random_bool(0.6) {
                true => '!'..='~',
                false => letters.choose(&mut rng).unwrap().clone(),
            };
            note.push(rng.random_range(range));
        }
        note
    };
    let is_incompressible = |it: &String| EncodedNote::new(it, MAX_TAGGED_NOTE_SIZE, 1).is_err();
    (0..1000).map(create_note).find(is_incompressible).unwrap()
}

/// Returns the terminal's output.
#[track_caller]
fn answer_question(client: &TestClient, arguments: &[&str], answer: &str, exit_code: u8) -> String {
    let mut terminal = Terminal::spawn(client.build_command(arguments), 200);
    terminal.wait_for_text("[y/N]");
    write!(terminal.input, "{answer}\r").unwrap();
    terminal.expect_exit(exit_code)
}

fn list_notes(client: &TestClient, word: &str) -> Vec<String> {
    let inbox = client.run(&["inbox", "--search", word]).expect_json(0);
    let messages = inbox["messages"].as_array().unwrap().iter();
    messages.map(|message| message["note"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn deletion_by_a_filter_lists_its_matches_and_deletes_only_those() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(REPORTER);
    for note in ["cheap loan", "the mayor's loan"] {
        source.send(REPORTER, note);
    }
    reporter.fetch_notes();
    let arguments = ["delete", "--search", "loan"];
    let output = answer_question(&reporter, &arguments, "", 2);
    assert!(output.contains("| the mayor's loan") && output.contains("Delete 2 messages"));
    assert_eq!(list_notes(&reporter, "loan").len(), 2);

    let mut terminal = Terminal::spawn(reporter.build_command(&arguments), 80);
    terminal.wait_for_text("[y/N]");
    source.send(REPORTER, "later loan");
    reporter.fetch_notes();
    terminal.input.write_all(b"y\r").unwrap();
    terminal.expect_exit(0);
    assert_eq!(list_notes(&reporter, "loan"), ["later loan"]);
    Terminal::spawn(reporter.build_command(&["delete", "--unanswered", "--yes"]), 80)
        .expect_exit(0);
    assert!(list_notes(&reporter, "loan").is_empty());
}

#[test]
fn registration_of_an_unlikely_address_needs_a_confirmation() {
    let cluster = TestCluster::launch(4);
    let reporter = cluster.create_client("reporter");
    // A new profile would ask for its passphrase first.
    drop(reporter.open_client());
    let output = answer_question(&reporter, &["register", "ada.lovelace@gmail.de"], "n", 2);
    assert!(output.contains("did you mean gmail.com?"), "{output}");
    let ui = TestUi::launch(&reporter);
    ui.post("register", "address=ada@news.exmaple").expect(422, "Register anyway");
    let form = "address=ada@news.exmaple&confirmed_address=ada@news.exampel";
    ui.post("register", form).expect(422, "did you mean news.example?");
    assert!(reporter.open_client().get_profile().get_unfinished_registration().unwrap().is_none());
    let form = "address=ada@news.exmaple&confirmed_address=ada@news.exmaple";
    ui.post("register", form).expect(303, "location: register");
    ui.post("register", "address=ada@news.exmaple").expect(303, "location: register");
}

#[test]
fn device_list_says_what_it_lacks_and_what_an_unknown_device_can_read() {
    let cluster = TestCluster::launch(4);
    let [earlier, reporter] = ["earlier", "reporter"].map(|name| cluster.create_client(name));
    earlier.register(REPORTER);
    let maildir = cluster.get_path("mail").join(REPORTER).join("new");
    let list_mails = || Vec::from_iter(maildir.read_dir().unwrap().map(|it| it.unwrap().path()));
    list_mails().iter().for_each(|path| std::fs::remove_file(path).unwrap());
    let ui = TestUi::launch_with_interval(&reporter, 1_000_000);
    ui.post("register", &format!("address={REPORTER}&uses_codes=true")).expect(303, "register");
    wait_until("the codes are mailed", || list_mails().len() == 4);
    let mails = String::from_iter(list_mails().iter().flat_map(std::fs::read_to_string));
    let mut form = form_urlencoded::Serializer::new(String::new());
    ui.post("codes", &form.append_pair("text", &mails).finish()).expect(303, "register");
    let mut page = ui.get("register");
    wait_until("the registration has ended", || {
        page = ui.get("register");
        page.text.contains("Sources can reach you")
    });
    page.expect(200, "Assume that it has read every request to this address since 20");
    page.expect(200, "may be incomplete");
    ui.post("fetch?next=register", "").expect(303, "location: register");
    ui.get("register").expect(200, "The list of devices is complete up to");

    let devices = reporter.run(&["devices"]).expect_json(0);
    let unknown = &devices["devices"][1];
    assert!(unknown["keys_start_ms"].as_u64().unwrap() < unknown["time_ms"].as_u64().unwrap());
    assert_eq!(devices["has_all_devices"], true);
    let inbox = reporter.build_command(&["inbox"]).run_text().stdout;
    assert!(inbox.contains("notice archive up to period") && !inbox.contains("period 21474"));
}

/// Returns the id of the sent record.
fn send_reply(client: &TestClient, id: &str, note: &str) -> String {
    get_text(&client.run(&["reply", id, "--note", note]).expect_json(0), "id")
}

fn get_text(json: &Value, field: &str) -> String {
    json[field].as_str().unwrap().to_owned()
}

#[test]
fn follow_up_says_which_device_has_sent_the_reply_that_it_answers() {
    let cluster = TestCluster::launch(4);
    let [laptop, phone, source] = ["laptop", "phone", "source"].map(|it| cluster.create_client(it));
    laptop.register(REPORTER);
    phone.register(REPORTER);
    let request_id =
        get_text(&source.run(&["send", REPORTER, "--note", "tip"]).expect_json(0), "id");
    let [laptop_reply_id, _] =
        [(&laptop, "May I name you?"), (&phone, "Is it a secret?")].map(|(device, note)| {
            device.fetch_notes();
            send_reply(device, &request_id, note)
        });
    source.fetch_notes();
    let (client, reply_id) = (source.open_client(), laptop_reply_id.parse().unwrap());
    let fits_one_record = |note: &String| {
        let draft = Draft::new(Recipient::SenderOf { request_id: reply_id }, note);
        client.get_profile().measure_draft(&draft).unwrap().record_count == Some(1)
    };
    let full_note = (400..).map(create_text).take_while(fits_one_record).last().unwrap();
    let notes = ["Yes".to_owned(), "y".repeat(240), full_note, create_incompressible_note()];
    let ids = notes.each_ref().map(|note| send_reply(&source, &laptop_reply_id, note));

    for (device, answer, reply_id) in
        [(&laptop, "own", json!(laptop_reply_id)), (&phone, "other", Value::Null)]
    {
        assert_eq!(device.fetch_notes(), notes);
        let thread = device.run(&["thread", &request_id]).expect_json(0);
        let actual = Vec::from_iter(
            thread["entries"].as_array().unwrap()[2..]
                .iter()
                .map(|it| (get_text(it, "answered_reply"), it["answered_reply_id"].clone())),
        );
        let stated = (answer.to_owned(), reply_id);
        assert_eq!(
            actual,
            [stated.clone(), stated.clone(), stated, ("unstated".to_owned(), Value::Null)]
        );
    }
    const OTHER_TEXT: &str = "It answers none of the replies on this device";
    assert!(phone.build_command(&["thread", &ids[0]]).run_text().stdout.contains(OTHER_TEXT));
    TestUi::launch(&phone).get(&format!("message?id={request_id}")).expect(200, OTHER_TEXT);
}

#[test]
fn deletion_says_that_it_ends_follow_ups_and_the_page_then_offers_none() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(REPORTER);
    let request_id =
        get_text(&source.run(&["send", REPORTER, "--note", "tip"]).expect_json(0), "id");
    reporter.fetch_notes();
    let reply_id = send_reply(&reporter, &request_id, "go on");
    source.fetch_notes();

    const SOURCE_TEXT: &str = "a later follow-up appears as a new anonymous request";
    TestUi::launch(&reporter).get(&format!("message?id={request_id}")).expect(200, SOURCE_TEXT);
    assert!(answer_question(&reporter, &["delete", &request_id], "n", 2).contains(SOURCE_TEXT));

    const FOLLOW_UP_TEXT: &str = "you can no longer answer the replies";
    let (ui, reply_link) = (TestUi::launch(&source), format!("message?id={reply_id}"));
    ui.get(&reply_link).expect(200, "Send reply");
    ui.get(&format!("record?id={request_id}")).expect(200, FOLLOW_UP_TEXT);
    assert!(answer_question(&source, &["delete", &request_id], "y", 0).contains(FOLLOW_UP_TEXT));
    let page = ui.get(&reply_link);
    page.expect(200, "You can send no follow-up");
    assert!(!page.text.contains("Send reply"));
}

#[cfg(feature = "interop-tests")]
#[test]
fn page_acts_on_the_rows_that_it_shows_as_selected_in_chromium() {
    let cluster = TestCluster::launch(4);
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    crate::harness::run_program(
        std::process::Command::new("python3")
            .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/browser/selection.py"))
            .arg(env!("CARGO_BIN_EXE_qcf"))
            .env("PYTHONDONTWRITEBYTECODE", "1")
            .env("QCF_NETWORK", &reporter.network_file)
            .env("QCF_PROFILE", &reporter.profile),
    );
}

#[cfg(feature = "interop-tests")]
#[test]
fn page_has_a_new_origin_where_loopback_has_one_address() {
    const SCRIPT: &str = r#"ip link set lo up && ip addr del 127.0.0.1/8 dev lo &&
        ip addr add 127.0.0.1/32 dev lo && for _ in 1 2; do
            "$0" ui --temporary --port 8080 > "$1" & until grep -q Ctrl-C "$1"; do sleep 0.1; kill -0 $! || exit; done
            url=$(sed -n 's/^Open //p' "$1"); curl -sSf --noproxy '*' -o /dev/null "$url" && echo "$url"
            kill $!; wait; : > "$1"
        done"#;
    let run_unshared = |arguments: &[&str], network_file: &std::path::Path| {
        let mut command = std::process::Command::new("unshare");
        command.args(["--map-root-user", "--net", "sh", "-c"]).args(arguments);
        command.env("QCF_NETWORK", network_file).output().unwrap()
    };
    let cluster = TestCluster::launch(4);
    let (network_file, log) =
        (cluster.create_client("source").network_file, cluster.get_path("log"));
    if !run_unshared(&["true"], &network_file).status.success() {
        return eprintln!("skipped: this user cannot create a network namespace");
    }
    let arguments = [SCRIPT, env!("CARGO_BIN_EXE_qcf"), log.to_str().unwrap()];
    let output = run_unshared(&arguments, &network_file);
    let urls = String::from_utf8_lossy(&output.stdout);
    let hosts = Vec::from_iter(urls.lines().filter_map(|url| url.split('/').nth(2)));
    assert!(hosts.len() == 2 && hosts[0] != hosts[1], "{output:?}");
    assert!(hosts.iter().all(|host| host.ends_with(".localhost:8080")), "{hosts:?}");
}
