//! Editing at the prompts of a terminal. A new pseudoterminal has no `IUTF8`.

use std::io::Write;

use crate::{
    harness::{QcfCommand, TestCluster},
    terminal::Terminal,
};

const REPORTER: &str = "ada@news.example";
const TERMINAL_TYPES: [&str; 2] = ["xterm", "dumb"];

#[test]
fn note_prompt_delivers_the_text_that_is_left_after_editing() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(REPORTER);
    source.run(&["outbox"]).expect_json(0);
    let erased_name = format!("Иванов{}王小明\x7f\x7f\x7fСотрудник\r\x04", "\x7f".repeat(6));
    for (terminal_type, keys, expected) in [
        ("xterm", erased_name.as_str(), "Сотрудник"),
        ("dumb", &erased_name, "Сотрудник"),
        ("xterm", "Sam: tip\x1b[H\x1b[3~\x1b[3~\x1b[3~\x1b[3~\x1b[3~\x1b[F!\x08\x04\x04", "tip"),
        ("xterm", "one\rtwo\t👩\u{200d}💻\x7f2\x1b[A\x01ü\x04\r\x04", "üone\ntwo\t2"),
        ("xterm", "\x1b[200~a\r\nb\x1b[201~ Sam\x17c\x19\r\x04", "a\nb c"),
    ] {
        let send = source.build_command(&["send"]).with_variable("TERM", terminal_type);
        let mut terminal = Terminal::spawn(send, 80);
        terminal.wait_for_text("email address");
        write!(terminal.input, "ж\x7f{REPORTER}\r").unwrap();
        terminal.wait_for_text("Type the note");
        terminal.input.write_all(keys.as_bytes()).unwrap();
        terminal.expect_exit(0);
        assert_eq!(reporter.fetch_notes(), [expected], "{terminal_type}");
    }

    let mut terminal = Terminal::spawn(source.build_command(&["send", REPORTER]), 80);
    terminal.wait_for_text("Type the note");
    terminal.input.write_all(b"first line\rcaf\xe9 ").unwrap();
    terminal.wait_for_text("not UTF-8");
    terminal.answer_hidden_prompt("not UTF-8", "é\r\x04");
    terminal.expect_exit(0);
    assert_eq!(reporter.fetch_notes(), ["first line\ncafé"]);
}

#[test]
fn unsent_note_of_a_temporary_profile_or_a_draft_is_edited_and_not_typed_again() {
    const RETRY_QUESTION: &str = "Edit the note and try again?";
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(REPORTER);
    let start_send = |address| {
        let mut terminal =
            Terminal::spawn(source.build_command(&["send", address, "--temporary"]), 80);
        terminal.answer_hidden_prompt("Type the note", "first line\r\x04");
        terminal
    };
    let mut terminal = start_send("ada@gmial.com");
    terminal.answer_hidden_prompt("Send anyway?", "n\r");
    terminal.answer_hidden_prompt(RETRY_QUESTION, "y\r");
    terminal.answer_hidden_prompt("Type the recipient's", &format!("\x15{REPORTER}\rsecond\r\x04"));
    terminal.expect_exit(0);
    assert_eq!(reporter.fetch_notes(), ["first line\nsecond"]);

    source.run(&["send", "ada@gmial.com", "--note", "stored"]).expect_error(2, "kept as a draft");
    let outbox = source.run(&["outbox"]).expect_json(0);
    let id = outbox["drafts"][0]["id"].as_str().unwrap();
    let edit = source.build_command(&["send", REPORTER, "--draft", id, "--edit"]);
    let mut terminal = Terminal::spawn(edit, 80);
    terminal.answer_hidden_prompt("Type the note", "edited\r\x04");
    terminal.expect_exit(0);
    assert_eq!(reporter.fetch_notes(), ["stored\nedited"]);

    cluster.list_relays().iter().for_each(|relay| relay.kill().unwrap());
    let mut terminal = start_send(REPORTER);
    terminal.answer_hidden_prompt(RETRY_QUESTION, "n\r");
    terminal.expect_exit(3);
}

#[test]
fn passphrase_prompt_edits_by_character_without_echo_or_history() {
    for (terminal_type, keys) in
        [("xterm", "праольж\x7f\x01\x1b[C\x1b[3~\x1b[Cр\r"), ("dumb", "парольж\x7f\r")]
    {
        let home = tempfile::tempdir().unwrap();
        let profile = home.path().join("profile");
        let command = QcfCommand::new(&["passphrase"]).with_option("--profile", &profile);
        let command = command.with_variable("TERM", terminal_type).with_variable("NO_COLOR", "1");
        let mut terminal = Terminal::spawn(command.with_variable("HOME", home.path()), 80);
        terminal.answer_hidden_prompt("New passphrase: ", keys);
        terminal.answer_hidden_prompt("Repeat it: ", "пароль\r");
        let output = terminal.expect_exit(0);
        assert!(output.is_ascii(), "{output}");
        qcf_client::Profile::open_existing(&profile, Some("пароль")).unwrap();
        assert_eq!(home.path().read_dir().unwrap().count(), 1);
    }
}

#[test]
fn interrupt_at_a_prompt_restores_the_terminal() {
    for terminal_type in TERMINAL_TYPES {
        let directory = tempfile::tempdir().unwrap();
        let command = QcfCommand::new(&["passphrase"]).with_option("--profile", directory.path());
        let mut terminal = Terminal::spawn(command.with_variable("TERM", terminal_type), 80);
        terminal.answer_hidden_prompt("New passphrase: ", "secret\x03more\r");
        let output = terminal.expect_exit(130);
        assert_eq!(output.matches("next command").count(), 2, "no echo: {output}");
    }
}

#[test]
fn note_with_hidden_characters_needs_a_confirmation() {
    const NOTE: &str = "The plant closes\u{200b}\u{2060} in May";
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(REPORTER);
    source.run(&["send", REPORTER, "--note", NOTE]).expect_error(2, "U+200B at position 17");
    for (answer, exit_code) in [("n\r", 2), ("y\r", 0)] {
        let mut terminal = Terminal::spawn(source.build_command(&["send", REPORTER]), 80);
        terminal.wait_for_text("Type the note");
        write!(terminal.input, "{NOTE}\r\x04").unwrap();
        terminal.wait_for_text("2 invisible or control characters");
        terminal.input.write_all(answer.as_bytes()).unwrap();
        terminal.expect_exit(exit_code);
    }
    source.send(REPORTER, "می\u{200c}خواهم");
    assert_eq!(reporter.fetch_notes(), [NOTE, "می\u{200c}خواهم"]);
}
