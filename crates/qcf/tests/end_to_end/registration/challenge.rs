//! The challenge proof with each source of codes, and its notice.

use std::{fs, io::Write, process::Stdio};

use qcf_mail::read::read_codes_from_file;
use serde_json::json;

use super::{REPORTER, assert_address_is_not_stored, list_files, wait_for_mails};
use crate::harness::TestCluster;

#[test]
fn owner_is_warned_of_every_other_device() {
    let cluster = TestCluster::launch(4);
    let [owner, intruder, source] =
        ["owner", "intruder", "source"].map(|name| cluster.create_client(name));
    let report = owner.register(" Ada.Reed@NEWS.example ");
    assert_eq!(
        [&report["address"], &report["valid_shares"], &report["rejected_servers"]],
        [&json!(REPORTER), &json!(3), &json!([])]
    );
    owner.register(REPORTER);
    let fetch = owner.run(&["fetch"]);
    assert_eq!(fetch.expect_json(0)["warnings"], json!([]), "a renewal is no other device");

    cluster.kill_servers(&[2]);
    intruder.register(REPORTER);
    source.send(REPORTER, "hello");
    let fetch = owner.run(&["fetch"]).expect_json(0);
    assert_eq!([&fetch["messages"][0]["kind"], &fetch["messages"][1]["note"]], ["notice", "hello"]);
    assert_eq!(fetch["warnings"].as_array().unwrap().len(), 1, "{fetch}");
    assert_address_is_not_stored(&cluster);

    owner.run(&["register", "bo@news.example"]).expect_error(2, "another address");
    cluster.kill_servers(&[1]);
    let command = source.build_command(&["register", "bo@news.example"]);
    command
        .with_option("--maildir-root", cluster.get_layout().get_maildir_root())
        .run_json()
        .expect_error(1, "no quorum");
}

#[test]
fn mangled_codes_complete_a_killed_registration_after_a_scanner_has_used_them() {
    let cluster = TestCluster::launch(4);
    let [owner, scanner] = ["owner", "scanner"].map(|name| cluster.create_client(name));
    let mut command = owner.build_command(&["register", REPORTER]).0;
    let mut process = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let mails = wait_for_mails(&cluster, REPORTER, 4);
    process.kill().unwrap();
    process.wait().unwrap();

    let mut command = scanner.build_command(&["register", REPORTER, "--codes"]);
    command.0.args(&mails);
    command
        .run_json()
        .expect_error(1, "from 0 of 4 servers, and 3 are needed (4 codes of other registrations");

    let codes =
        mails.iter().map(|mail| read_codes_from_file(mail).unwrap().first().unwrap().to_text());
    let parts: Vec<_> = codes.map(|code| (code[..20].to_owned(), code[20..].to_owned())).collect();
    let pasted = format!("\u{feff}> > {}\r\n> > {}\r\n", parts[0].0, parts[0].1).to_lowercase();
    let command = owner.build_command(&["register", REPORTER]).with_stdin(pasted.as_bytes());
    command.run_json().expect_error(1, "from 1 of 4 servers");

    let mbox = cluster.get_path("saved.mbox");
    let headers = "From qcf\nContent-Type: text/html\nContent-Transfer-Encoding: quoted-printable";
    fs::write(
        &mbox,
        format!("{headers}\n\n<p class=3D\"a\">{}<wbr>=\n{}</p>\n", parts[1].0, parts[1].1),
    )
    .unwrap();
    let command = owner.build_command(&["register", REPORTER]).with_option("--codes", &mbox);
    command.run_json().expect_error(1, "from 2 of 4 servers");

    // The last code completes the registration while standard input is still open.
    let mut command = owner.build_command(&["register", REPORTER, "--paste"]).0;
    let mut process = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let mut input = process.stdin.take().unwrap();
    input.write_all(&fs::read(&mails[2]).unwrap()).unwrap();
    assert!(process.wait().unwrap().success());

    scanner.send(REPORTER, "hello");
    let fetch = owner.run(&["fetch"]).expect_json(0);
    assert_eq!(fetch["warnings"], json!([]));
    assert_eq!(fetch["messages"].as_array().unwrap().last().unwrap()["note"], "hello");
}

#[test]
fn bad_input_sends_nothing() {
    let cluster = TestCluster::launch(4);
    let client = cluster.create_client("owner");
    let (missing, network_file) =
        (cluster.get_path("missing"), client.network_file.to_str().unwrap());
    let missing = missing.to_str().unwrap();
    for (arguments, cause) in [
        (["ada@", "--paste"].as_slice(), "invalid address"),
        (&[REPORTER, "--maildir-root", missing], "--maildir-root"),
        (&[REPORTER, "--maildir", missing], "not a Maildir"),
        (&[REPORTER, "--codes", missing], "cannot read codes"),
        (&[REPORTER, "--codes", network_file], "no qcf code"),
        (&[REPORTER, "--imap", "127.0.0.1"], "QCF_IMAP_PASSWORD"),
        (&[REPORTER, "--email"], "does not list the domain news.example"),
        (&[REPORTER, "--email", "--paste"], "cannot be used with"),
    ] {
        client.run(&[&["register"], arguments].concat()).expect_error(2, cause);
    }
    assert!(list_files(&cluster.get_layout().get_maildir_root()).is_empty());
}

#[test]
fn codes_that_are_pasted_in_an_outage_are_kept() {
    let cluster = TestCluster::launch(4);
    let owner = cluster.create_client("owner");
    let paste =
        |text: &[u8]| owner.build_command(&["register", REPORTER]).with_stdin(text).run_json();
    paste(b"").expect_error(1, "from 0 of 4 servers");
    let mails = wait_for_mails(&cluster, REPORTER, 4);
    let mails: Vec<_> = mails.iter().map(|mail| fs::read(mail).unwrap()).collect();
    cluster.kill_servers(&[0, 1]);
    paste(&mails[..2].concat()).expect_error(1, "no quorum");
    cluster.start_all();
    paste(&mails[2]).expect_json(0);
}

#[test]
fn command_advises_no_repeat_after_another_has_finished_its_registration() {
    let cluster = TestCluster::launch(4);
    let owner = cluster.create_client("owner");
    let empty_root = tempfile::tempdir().unwrap();
    let command = owner.build_command(&["register", REPORTER]);
    let command = command.with_option("--maildir-root", empty_root.path());
    let waiting_call = std::thread::spawn(|| command.run_json());
    wait_for_mails(&cluster, REPORTER, 4);
    // The waiting call could read the codes of its own attempt from the profile, and succeed too.
    let command = owner.build_command(&["register", REPORTER, "--restart"]);
    let maildir_root = cluster.get_layout().get_maildir_root();
    command.with_option("--maildir-root", maildir_root).run_json().expect_json(0);
    waiting_call.join().unwrap().expect_error(1, "another run would start a new registration");
}

#[test]
fn command_that_waits_for_codes_reports_a_wipe() {
    let cluster = TestCluster::launch(4);
    let owner = cluster.create_client("owner");
    let empty_root = tempfile::tempdir().unwrap();
    let command = owner.build_command(&["register", REPORTER, "--timeout-s", "40"]);
    let command = command.with_option("--maildir-root", empty_root.path());
    let waiting_call = std::thread::spawn(|| command.run_json());
    wait_for_mails(&cluster, REPORTER, 4);
    // The save that follows the challenges would report the wipe too.
    std::thread::sleep(std::time::Duration::from_secs(3));
    qcf_client::Profile::wipe(&owner.profile).unwrap();
    waiting_call.join().unwrap().expect_error(1, "has been wiped");
    assert!(!owner.profile.try_exists().unwrap());
}
