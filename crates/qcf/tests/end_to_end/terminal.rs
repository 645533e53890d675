//! Client commands on a terminal, and what they leave on the device.

use std::{
    fs::{self, File},
    io::{Read, Write},
    process::{Child, Command, Stdio},
    sync::{Arc, Mutex},
};

use rustix::{
    pty::{OpenptFlags, grantpt, ioctl_tiocgptpeer, openpt, unlockpt},
    termios::{LocalModes, Winsize, tcgetattr, tcsetwinsize},
};

use crate::harness::{QcfCommand, TestCluster, wait_until};

const REPORTER: &str = "ada@news.example";
/// Runs the command, and then shows the first line that a shell would read after it.
const SHELL_SCRIPT: &str =
    r#"trap : INT; "$@"; echo "exit code $?."; read -r line; echo "shell read [$line]""#;

/// A command whose controlling terminal is a new pseudoterminal. It is killed on drop.
pub struct Terminal {
    process: Child,
    pub input: File,
    output: Arc<Mutex<Vec<u8>>>,
}

impl Terminal {
    pub fn spawn(QcfCommand(qcf): QcfCommand, column_count: u16) -> Self {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let input = File::from(openpt(flags).unwrap());
        grantpt(&input).and_then(|()| unlockpt(&input)).unwrap();
        let size = Winsize { ws_row: 24, ws_col: column_count, ws_xpixel: 0, ws_ypixel: 0 };
        tcsetwinsize(&input, size).unwrap();
        let open_peer = || ioctl_tiocgptpeer(&input, flags).unwrap();
        let mut command = Command::new("setsid");
        // The tests may run as a background job, which ignores SIGINT.
        command.args(["--ctty", "env", "--default-signal=INT", "sh", "-c", SHELL_SCRIPT, "sh"]);
        command.arg(qcf.get_program()).args(qcf.get_args()).env_clear();
        command.env("PATH", std::env::var_os("PATH").unwrap());
        command.envs(qcf.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command.stdin(open_peer()).stdout(open_peer()).stderr(open_peer());
        let (process, output) = (command.spawn().unwrap(), Arc::new(Mutex::new(Vec::new())));
        let (mut reader, sink) = (input.try_clone().unwrap(), output.clone());
        std::thread::spawn(move || {
            let mut buffer = [0; 4096];
            while let Ok(size @ 1..) = reader.read(&mut buffer) {
                sink.lock().unwrap().extend(&buffer[..size]);
            }
        });
        Self { process, input, output }
    }

    /// Returns all output so far.
    #[track_caller]
    pub fn wait_for_text(&self, expected: &str) -> String {
        let get_output = || String::from_utf8_lossy(&self.output.lock().unwrap()).into_owned();
        wait_until(&format!("the terminal shows {expected:?}"), || get_output().contains(expected));
        get_output()
    }

    #[track_caller]
    pub fn answer_hidden_prompt(&mut self, prompt: &str, text: &str) {
        self.wait_for_text(prompt);
        wait_until("the echo is off", || {
            !tcgetattr(&self.input).unwrap().local_modes.contains(LocalModes::ECHO)
        });
        self.input.write_all(text.as_bytes()).unwrap();
    }

    /// Asserts that the command has left no input for the shell, and returns all output.
    #[track_caller]
    pub fn expect_exit(mut self, exit_code: u8) -> String {
        self.wait_for_text("exit code ");
        self.input.write_all(b"next command\n").unwrap();
        self.process.wait().unwrap();
        let output = self.wait_for_text("shell read [");
        assert!(output.contains("shell read [next command]"), "{output}");
        assert!(output.contains(&format!("exit code {exit_code}.")), "{output}");
        output
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

#[test]
fn every_row_of_a_note_is_quoted_at_any_width() {
    let cluster = TestCluster::launch(4);
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    let note = format!("Sorry.{}FORGED{}FORGED", "\t".repeat(20), " ".repeat(150));
    cluster.create_client("source").send(REPORTER, &note);
    reporter.fetch_notes();
    for column_count in [40, 80, 157] {
        let inbox = reporter.build_command(&["inbox", "--unanswered"]);
        let output = Terminal::spawn(inbox, column_count).expect_exit(0);
        assert_eq!(output.matches("FORGED").count(), 2, "{output}");
        for row in output.lines().filter(|row| row.contains("FORGED") || row.starts_with("  |")) {
            let fits = row.len() <= column_count.into() && !row.contains('\t');
            assert!(row.starts_with("  | ") && fits, "{row:?}");
        }
    }
}

#[test]
fn codename_on_several_lines_restores_and_no_word_reaches_the_shell() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let sent = source.run(&["send", REPORTER, "--temporary", "--note", "tip"]).expect_json(0);
    let words = sent["codename"].as_str().unwrap();
    let lines = words.replace(' ', "\r");
    for (text, exit_code) in [
        (format!("{lines}\r"), 0),
        (format!("\r\n{}\r\n\r\n", words.replace(' ', "\r\n\r\n")), 0),
        (format!("typo\x15ä\x7f\x1b[D{}\r", words.replace(' ', "\t")), 0),
        (format!("Your codename\r{lines}\r"), 0),
        (format!("Your codename\rzz{lines}\r"), 2),
        (format!("\x03{lines}\r"), 2),
    ] {
        let restore = source.build_command(&["restore", REPORTER, "--temporary"]);
        let mut terminal = Terminal::spawn(restore, 80);
        terminal.answer_hidden_prompt("Codename: ", &text);
        let output = terminal.expect_exit(exit_code);
        assert_eq!(output.contains("Found 1 of your requests"), exit_code == 0, "{output}");
    }

    let mut terminal = Terminal::spawn(source.build_command(&["restore", "--temporary"]), 80);
    terminal.wait_for_text("email address");
    terminal.input.write_all(lines.as_bytes()).unwrap();
    terminal.expect_exit(2);
}

#[test]
fn passphrase_that_is_mistyped_or_cannot_be_typed_creates_no_profile() {
    let directory = tempfile::tempdir().unwrap();
    let profile = directory.path().join("profile");
    let build_command = |name| QcfCommand::new(&[name]).with_option("--profile", &profile);
    for (text, exit_code) in [("one\rtwo\rthree\r", 2), ("\r", 2), ("\x03", 130)] {
        let mut terminal = Terminal::spawn(build_command("passphrase"), 80);
        terminal.answer_hidden_prompt("New passphrase: ", text);
        terminal.expect_exit(exit_code);
        assert!(!profile.try_exists().unwrap(), "{text:?}");
    }
    for passphrase in ["a\tb", "a\n", "a\r", "\u{feff}a", "a\x1b[0m", "a\x7f", "a\u{85}"] {
        for (name, variable) in [("passphrase", "QCF_NEW_PASSPHRASE"), ("inbox", "QCF_PASSPHRASE")]
        {
            let command = build_command(name).with_variable(variable, passphrase);
            command.run_json().expect_error(2, "cannot be typed");
            assert!(!profile.try_exists().unwrap(), "{passphrase:?}");
        }
    }
    let command = build_command("passphrase").with_variable("QCF_NEW_PASSPHRASE", "open sesame");
    command.run_json().expect_json(0);
    build_command("inbox").run_json().expect_error(2, "it is encrypted");
}

#[test]
fn client_command_cannot_dump_core() {
    let directory = tempfile::tempdir().unwrap();
    let inbox = QcfCommand::new(&["inbox"]).with_option("--profile", directory.path());
    let mut terminal = Terminal::spawn(inbox, 80);
    terminal.wait_for_text("Passphrase");
    let children = format!("/proc/{0}/task/{0}/children", terminal.process.id());
    let pid = fs::read_to_string(children).unwrap();
    let limits = fs::read_to_string(format!("/proc/{}/limits", pid.trim())).unwrap();
    let row = limits.lines().find(|row| row.starts_with("Max core file size")).unwrap();
    assert_eq!(Vec::from_iter(row.split_whitespace().skip(4)), ["0", "0", "bytes"]);
    terminal.answer_hidden_prompt("Passphrase", "\r");
    terminal.expect_exit(0);
}

#[test]
fn deletion_by_search_spares_the_notes_without_the_word() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(REPORTER);
    let [spam, _] = ["आसान लोन", "आंदोलन Łódź"].map(|note| source.send(REPORTER, note));
    reporter.fetch_notes();
    let delete =
        |word| reporter.run(&["delete", "--search", word]).expect_json(0)["deleted"].take();
    assert_eq!(delete("\u{93e}"), serde_json::json!([]));
    assert_eq!(delete("लोन"), serde_json::json!([spam["id"]]));
    assert_eq!(delete("LODZ").as_array().unwrap().len(), 1);
}

#[test]
fn profile_that_others_can_read_is_listed_on_a_read_only_disk() {
    let directory = tempfile::tempdir().unwrap();
    qcf_client::Profile::open(&directory, None).unwrap();
    let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o644);
    fs::set_permissions(directory.path().join("profile.db"), permissions).unwrap();
    if let Some(command) = build_read_only_command(directory.path(), "inbox") {
        command.run_text().expect_json(0);
    }
}

/// Returns `qcf NAME --json` on a read-only mount of `profile`, or `None` if that cannot be mounted.
fn build_read_only_command(profile: &std::path::Path, name: &str) -> Option<QcfCommand> {
    let build_command = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c"]);
        command.arg(format!(r#"mount --bind -o ro "$1" "$1" && {script}"#));
        command.arg(env!("CARGO_BIN_EXE_qcf")).arg(profile);
        QcfCommand(command)
    };
    if build_command("true").run_text().exit_code != Some(0) {
        eprintln!("skipped: this user cannot create a mount namespace");
        return None;
    }
    Some(build_command(&format!(r#""$0" {name} --json --profile "$1""#)))
}

#[test]
fn outbox_lists_and_warns_if_it_cannot_store_or_collect_a_receipt() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    source.run(&["send", REPORTER, "--note", "tip", "--no-wait"]).expect_json(4);
    let run_outbox = |command: QcfCommand| {
        let output = command.run_text();
        let has_warned = output.stderr.contains("could not be collected");
        assert_eq!(output.expect_json(0)["entries"][0]["note"], "tip");
        has_warned
    };
    let build_command = || build_read_only_command(&source.profile, "outbox");
    if build_command().is_some() {
        wait_until("the receipt is due", || {
            run_outbox(build_command().unwrap().with_variable("QCF_NETWORK", &source.network_file))
        });
    }
    qcf::cluster::kill_processes(&cluster.list_relays()).unwrap();
    assert!(run_outbox(source.build_command(&["outbox", "--json"])));
}

#[test]
fn send_that_waits_for_input_overwrites_no_text_of_another_editor() {
    use qcf_client::{Draft, Recipient};
    const MISTYPED_ADDRESS: &str = "ada@gmial.com";
    let cluster = TestCluster::launch(4);
    let create_recipient = || Recipient::Address { address: REPORTER.into(), is_named: false };
    for (index, input) in ["n\n", "y\n", "typed text\n\x04"].into_iter().enumerate() {
        let source = cluster.create_client(&format!("source-{index}"));
        let profile = source.open_client().get_profile().clone();
        let (stored, is_edit) = (Draft::new(create_recipient(), "first text"), index == 2);
        let id = stored.id.to_string();
        let (arguments, prompt) = if is_edit {
            profile.save_draft(&stored).unwrap();
            (["send", "--draft", &id, "--edit"], "Ctrl-D")
        } else {
            (["send", MISTYPED_ADDRESS, "--note", "first text"], "[y/N]")
        };
        let mut terminal = Terminal::spawn(source.build_command(&arguments), 80);
        terminal.wait_for_text(prompt);
        let id = profile.list_drafts().unwrap()[0].id;
        profile.save_draft(&Draft { id, ..Draft::new(create_recipient(), "saved text") }).unwrap();
        terminal.input.write_all(input.as_bytes()).unwrap();
        terminal.expect_exit(2);
        let notes = Vec::from_iter(profile.list_drafts().unwrap().into_iter().map(|it| it.note));
        assert_eq!(notes, ["saved text", "first text\ntyped text"][..1 + usize::from(is_edit)]);
        assert!(profile.list_outbox().unwrap().is_empty());
    }
}

#[test]
fn repeated_send_that_asks_restores_no_draft_that_was_deleted_edited_or_sent() {
    use qcf_client::Draft;
    let cluster = TestCluster::launch(4);
    let cases = ["delete", "edit", "send"].into_iter().flat_map(|it| [(it, "n\n"), (it, "y\n")]);
    for (index, (action, answer)) in cases.enumerate() {
        let source = cluster.create_client(&format!("source-{index}"));
        let profile = source.open_client().get_profile().clone();
        let start_send = || {
            let command = source.build_command(&["send", "ada@gmial.com", "--note", "first text"]);
            let terminal = Terminal::spawn(command, 80);
            terminal.wait_for_text("[y/N]");
            terminal
        };
        let run_command = |arguments: &[&str]| drop(source.run(arguments).expect_json(0));
        let mut terminal = start_send();
        terminal.input.write_all(b"n\n").unwrap();
        terminal.expect_exit(2);

        let mut terminal = start_send();
        let draft = profile.list_drafts().unwrap().remove(0);
        let id = draft.id.to_string();
        match action {
            "delete" => run_command(&["delete", &id]),
            "send" => run_command(&["send", REPORTER, "--draft", &id, "--note", "sent text"]),
            _ => drop(profile.save_draft(&Draft { note: "saved text".into(), ..draft }).unwrap()),
        };
        terminal.input.write_all(answer.as_bytes()).unwrap();
        terminal.expect_exit(2);
        let notes = Vec::from_iter(profile.list_drafts().unwrap().into_iter().map(|it| it.note));
        assert_eq!(notes, ["saved text"][..usize::from(action == "edit")], "{action} {answer}");
        assert_eq!(profile.list_outbox().unwrap().len(), usize::from(action == "send"));
    }
}

#[test]
fn resend_that_asks_sends_no_entry_that_was_deleted() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let id = source.send_without_receipt(REPORTER, "tip");
    let mut terminal = Terminal::spawn(source.build_command(&["send", "--draft", &id]), 80);
    terminal.wait_for_text("[y/N]");
    source.run(&["delete", &id]).expect_json(0);
    terminal.input.write_all(b"y\n").unwrap();
    terminal.expect_exit(2);
    let profile = source.open_client().get_profile().clone();
    assert!(profile.list_drafts().unwrap().is_empty() && profile.list_outbox().unwrap().is_empty());
}

#[test]
fn resend_that_asks_twice_neither_sends_nor_keeps_an_entry_that_was_deleted() {
    let cluster = TestCluster::launch(4);
    for (index, answer) in ["y\n", "n\n"].into_iter().enumerate() {
        let source = cluster.create_client(&format!("source-{index}"));
        let id = source.send_without_receipt(REPORTER, "tip");
        let resend = source.build_command(&["send", "ada@gmial.com", "--draft", &id]);
        let mut terminal = Terminal::spawn(resend, 80);
        terminal.wait_for_text("[y/N]");
        terminal.input.write_all(b"y\n").unwrap();
        terminal.wait_for_text("gmail.com");
        source.run(&["delete", &id]).expect_json(0);
        terminal.input.write_all(answer.as_bytes()).unwrap();
        terminal.expect_exit(2);
        let profile = source.open_client().get_profile().clone();
        assert_eq!(profile.list_drafts().unwrap(), [], "{answer}");
        assert!(profile.list_outbox().unwrap().is_empty(), "{answer}");
    }
}

#[test]
fn deletion_during_an_edit_sends_nothing_and_keeps_only_a_new_note() {
    use qcf_client::{Draft, Recipient};
    let cluster = TestCluster::launch(4);
    // The prompt starts with the old text.
    let cases = [("new text\n", false), ("", false), ("new text\n", true), ("", true)];
    for (index, (added_text, is_resend)) in cases.into_iter().enumerate() {
        let source = cluster.create_client(&format!("source-{index}"));
        let profile = source.open_client().get_profile().clone();
        let id = if is_resend {
            source.send_without_receipt(REPORTER, "old text")
        } else {
            let recipient = Recipient::Address { address: REPORTER.into(), is_named: false };
            let draft = Draft::new(recipient, "old text");
            profile.save_draft(&draft).unwrap();
            draft.id.to_string()
        };
        let edit = source.build_command(&["send", "--draft", &id, "--edit", "--yes"]);
        let mut terminal = Terminal::spawn(edit, 80);
        terminal.wait_for_text("Ctrl-D");
        source.run(&["delete", &id]).expect_json(0);
        terminal.input.write_all(format!("{added_text}\x04").as_bytes()).unwrap();
        let (output, is_new) = (terminal.expect_exit(2), !added_text.is_empty());
        let notes = Vec::from_iter(profile.list_drafts().unwrap().into_iter().map(|it| it.note));
        assert_eq!(notes, ["old text\nnew text"][..usize::from(is_new)], "{output}");
        assert_eq!(output.contains("kept as a draft"), is_new, "{output}");
        assert!(profile.list_outbox().unwrap().is_empty(), "{output}");
    }
}

#[test]
fn deletion_of_an_edited_draft_that_is_being_sent_leaves_no_copy() {
    use qcf_client::{Draft, DraftStatus, Recipient};
    let cluster = TestCluster::launch(4);
    cluster.kill_servers(&[0, 1]);
    let source = cluster.create_client("source");
    let profile = source.open_client().get_profile().clone();
    let draft = Draft::new(Recipient::Address { address: REPORTER.into(), is_named: false }, "old");
    profile.save_draft(&draft).unwrap();
    let send = source.build_command(&["send", "--draft", &draft.id.to_string(), "--note", "new"]);
    let terminal = Terminal::spawn(send, 80);
    wait_until("the send has started", || {
        matches!(profile.get_draft_status(&draft.id).unwrap(), Some(DraftStatus::Sending(_)))
    });
    profile.delete(&draft.id).unwrap();
    terminal.wait_for_text("exit code ");
    assert_eq!(profile.list_drafts().unwrap(), []);
}

#[test]
fn wipe_during_the_prompt_for_the_passphrase_leaves_no_profile() {
    let directory = tempfile::tempdir().unwrap();
    let profile = directory.path().join("profile");
    qcf_client::Profile::open(&profile, Some("open sesame")).unwrap();
    let inbox = QcfCommand::new(&["inbox"]).with_option("--profile", &profile);
    let mut terminal = Terminal::spawn(inbox, 80);
    terminal.wait_for_text("Passphrase: ");
    qcf_client::Profile::wipe(&profile).unwrap();
    terminal.answer_hidden_prompt("Passphrase: ", "open sesame\r");
    let output = terminal.expect_exit(1);
    assert!(output.contains("has been wiped") && !profile.try_exists().unwrap(), "{output}");
}

#[test]
fn wipe_during_the_wait_for_the_passphrase_file_leaves_no_profile() {
    let directory = tempfile::tempdir().unwrap();
    let [profile, pipe] = ["profile", "pipe"].map(|name| directory.path().join(name));
    qcf_client::Profile::open(&profile, Some("open sesame")).unwrap();
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let inbox = QcfCommand::new(&["inbox"]).with_option("--profile", &profile);
    let inbox = inbox.with_option("--passphrase-file", &pipe);
    let call = std::thread::spawn(|| inbox.run_json());
    // This returns once the command has opened the pipe.
    let mut writer = File::create(&pipe).unwrap();
    qcf_client::Profile::wipe(&profile).unwrap();
    writer.write_all(b"open sesame").unwrap();
    drop(writer);
    call.join().unwrap().expect_error(1, "has been wiped");
    assert!(!profile.try_exists().unwrap());
}

#[test]
fn wipe_during_the_prompt_for_the_address_ends_a_send_or_a_restore() {
    let cluster = TestCluster::launch(4);
    let earlier = cluster.create_client("earlier");
    let sent = earlier.run(&["send", REPORTER, "--note", "tip", "--temporary"]).expect_json(0);
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, sent["codename"].as_str().unwrap()).unwrap();
    let source = cluster.create_client("source");
    let restore = ["restore", "--codename-file", file.path().to_str().unwrap()];
    for arguments in [["send", "--note", "tip"], restore] {
        for options in [&["--temporary"][..], &[]] {
            qcf_client::Profile::open(&source.profile, None).unwrap();
            let command = source.build_command(&[&arguments[..], options].concat());
            let mut terminal = Terminal::spawn(command, 200);
            terminal.wait_for_text("email address");
            qcf_client::Profile::wipe(&source.profile).unwrap();
            writeln!(terminal.input, "{REPORTER}").unwrap();
            let output = terminal.expect_exit(1);
            assert!(
                output.contains("has been wiped") && !source.profile.try_exists().unwrap(),
                "{output}"
            );
        }
    }
}

#[test]
fn resend_that_asks_does_not_repeat_what_another_has_sent_meanwhile() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let id = source.send_without_receipt(REPORTER, "tip");
    let arguments = ["send", "ada@gmial.com", "--draft", &id, "--no-wait", "--yes"];
    let mut terminal = Terminal::spawn(source.build_command(&arguments[..5]), 80);
    terminal.wait_for_text("[y/N]");
    terminal.input.write_all(b"y\n").unwrap();
    terminal.wait_for_text("gmail.com");
    source.run(&arguments).expect_json(4);
    terminal.input.write_all(b"y\n").unwrap();
    let output = terminal.wait_for_text("exit code ");
    let profile = source.open_client().get_profile().clone();
    assert_eq!(profile.list_outbox().unwrap().len(), 2, "{output}");
    assert_eq!(profile.list_drafts().unwrap(), []);
    terminal.expect_exit(2);
}

/// journal/bugs/fixed/client/reclient-2.md
#[test]
fn resend_that_asks_does_not_repeat_what_another_has_sent_and_deleted_meanwhile() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let id = source.send_without_receipt(REPORTER, "tip");
    let arguments = ["send", "ada@gmial.com", "--draft", &id, "--no-wait", "--yes"];
    let mut terminal = Terminal::spawn(source.build_command(&arguments[..5]), 80);
    terminal.wait_for_text("[y/N]");
    terminal.input.write_all(b"y\n").unwrap();
    terminal.wait_for_text("gmail.com");
    let resent = source.run(&arguments).expect_json(4);
    source.run(&["delete", resent["id"].as_str().unwrap()]).expect_json(0);
    terminal.input.write_all(b"y\n").unwrap();
    let output = terminal.wait_for_text("exit code ");
    let entry_count = source.open_client().get_profile().list_outbox().unwrap().len();
    assert_eq!(entry_count, 1, "the note was sent again: {output}");
}

#[test]
fn kept_reply_to_a_deleted_request_is_not_offered_for_sending() {
    use qcf_client::{Draft, Recipient};
    let cluster = TestCluster::launch(4);
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    let sent = cluster.create_client("source").send(REPORTER, "tip");
    assert_eq!(reporter.fetch_notes(), ["tip"]);
    let profile = reporter.open_client().get_profile().clone();
    let request_id = profile.find_id(sent["id"].as_str().unwrap()).unwrap();
    let draft = Draft::new(Recipient::SenderOf { request_id }, "old text");
    profile.save_draft(&draft).unwrap();
    let edit = reporter.build_command(&["send", "--draft", &draft.id.to_string(), "--edit"]);
    let mut terminal = Terminal::spawn(edit, 80);
    terminal.wait_for_text("Ctrl-D");
    profile.delete(&request_id).unwrap();
    terminal.input.write_all(b"new text\n\x04").unwrap();
    let output = terminal.expect_exit(2);
    assert!(output.contains("cannot be sent") && !output.contains("sends it"), "{output}");
    assert_eq!(profile.list_drafts().unwrap()[0].note, "old text\nnew text");
}

#[test]
fn kept_reply_to_a_notice_and_follow_up_to_a_deleted_request_are_not_offered_for_sending() {
    let cluster = TestCluster::launch(4);
    let [reporter, source] = ["reporter", "source"].map(|name| cluster.create_client(name));
    reporter.register(REPORTER);
    cluster.create_client("other").register(REPORTER);
    let sent = source.send(REPORTER, "tip");
    let request_id = sent["id"].as_str().unwrap();
    let fetch = reporter.run(&["fetch"]).expect_json(0);
    let notice = fetch["messages"].as_array().unwrap().iter().find(|it| it["kind"] == "notice");
    let notice_id = notice.unwrap()["id"].as_str().unwrap();
    reporter.run(&["reply", request_id, "--note", "hello"]).expect_json(0);
    let fetch = source.run(&["fetch"]).expect_json(0);
    let reply_id = fetch["messages"][0]["id"].as_str().unwrap();
    source.run(&["delete", request_id]).expect_json(0);
    for (client, id) in [(source, reply_id), (reporter, notice_id)] {
        client.run(&["reply", id, "--note", "more"]).expect_error(2, "which cannot be sent");
        let output = Terminal::spawn(client.build_command(&["outbox"]), 200).expect_exit(0);
        assert!(output.contains("cannot be sent") && !output.contains("sends it"), "{output}");
    }
}

#[test]
fn outbox_lists_and_warns_under_the_write_lock_of_another_process() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    source.run(&["send", REPORTER, "--note", "tip", "--no-wait"]).expect_json(4);
    let mut holder = lock_profile(&source.profile, "IMMEDIATE");
    wait_until("the receipt is due", || {
        let output = source.build_command(&["outbox", "--json"]).run_text();
        assert_eq!(output.expect_json(0)["entries"][0]["note"], "tip");
        output.stderr.contains("holds its lock")
    });
    holder.wait().unwrap();
}

/// Returns a process that holds a transaction of SQLite's `mode` until its standard input is closed,
/// which [`Child::wait`] does.
pub fn lock_profile(directory: &std::path::Path, mode: &str) -> Child {
    const SCRIPT: &str = "import sqlite3, sys; connection = sqlite3.connect(sys.argv[1], timeout=60); \
        connection.execute('BEGIN ' + sys.argv[2]); print(flush=True); sys.stdin.read()";
    let mut command = Command::new("python3");
    command.args(["-c", SCRIPT]).arg(directory.join("profile.db")).arg(mode);
    let mut holder = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    holder.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    holder
}

#[test]
fn stopped_watch_does_not_take_a_locked_profile_for_a_blocked_output() {
    let sleep_s = |duration_s| std::thread::sleep(std::time::Duration::from_secs(duration_s));
    let cluster = TestCluster::launch(4);
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    let watch = reporter.build_command(&["watch", "--interval-s", "1", "--json"]);
    let mut terminal = Terminal::spawn(watch, 80);
    terminal.wait_for_text("Complete");
    // Ctrl-S pauses the output, so the reports of polls are queued behind the request.
    terminal.input.write_all(b"\x13").unwrap();
    cluster.create_client("source").send(REPORTER, "queued tip");
    wait_until("the inbox has the tip", || reporter.run(&["inbox"]).stdout.contains("queued tip"));
    sleep_s(4);
    let mut holder = lock_profile(&reporter.profile, "EXCLUSIVE");
    terminal.input.write_all(b"\x11").unwrap();
    sleep_s(1);
    terminal.input.write_all(b"\x03").unwrap();
    sleep_s(7);
    holder.wait().unwrap();
    let output = terminal.wait_for_text("exit code ");
    assert!(output.contains("exit code 0."), "{output}");
}

#[test]
fn stopped_text_watch_does_not_take_a_locked_profile_for_a_blocked_output() {
    let sleep_s = |duration_s| std::thread::sleep(std::time::Duration::from_secs(duration_s));
    let cluster = TestCluster::launch(4);
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    let mut terminal = Terminal::spawn(reporter.build_command(&["watch", "--interval-s", "1"]), 80);
    terminal.wait_for_text("Complete");
    // Ctrl-S pauses the output, so the request is printed under the lock.
    terminal.input.write_all(b"\x13").unwrap();
    cluster.create_client("source").send(REPORTER, "queued tip");
    wait_until("the inbox has the tip", || reporter.run(&["inbox"]).stdout.contains("queued tip"));
    sleep_s(4);
    let mut holder = lock_profile(&reporter.profile, "IMMEDIATE");
    terminal.input.write_all(b"\x11").unwrap();
    terminal.wait_for_text("queued tip");
    terminal.input.write_all(b"\x03").unwrap();
    sleep_s(10);
    holder.wait().unwrap();
    let output = terminal.wait_for_text("exit code ");
    assert!(!output.contains("is blocked"), "the lock counts as a blocked output: {output}");
}

#[test]
fn json_watch_with_a_blocked_output_ends_after_a_signal() {
    use std::{
        io::{BufRead, BufReader},
        os::{fd::OwnedFd, unix::net::UnixStream},
    };
    let cluster = TestCluster::launch(4);
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    let (mut stdout, _reader) = UnixStream::pair().unwrap();
    stdout.set_nonblocking(true).unwrap();
    while stdout.write(&[0]).is_ok() {}
    stdout.set_nonblocking(false).unwrap();
    let QcfCommand(mut command) = reporter.build_command(&["watch", "--json"]);
    let mut watch = command.stdout(OwnedFd::from(stdout)).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(watch.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("Ctrl-C stops")));
    let script = format!("kill -TERM {}", watch.id());
    assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
    std::thread::sleep(std::time::Duration::from_secs(10));
    let status = watch.try_wait().unwrap();
    watch.kill().unwrap();
    watch.wait().unwrap();
    assert!(status.is_some(), "the watch ignores SIGTERM");
}
