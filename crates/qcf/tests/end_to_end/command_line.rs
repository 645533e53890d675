//! Output and exit codes that all commands share, and the commands that need no network.

use crate::harness::{QcfCommand, run_qcf};

#[test]
fn argument_errors_are_one_json_object() {
    run_qcf(&["no-such-command"]).expect_error(2, "no-such-command");
    run_qcf(&["cluster", "up"]).expect_error(2, "--dir");
    run_qcf(&["plan", "--send-rate", "NaN"]).expect_error(2, "--send-rate");
    run_qcf(&["demo", "--servers", "3"]).expect_error(2, "server count 3");
    run_qcf(&[]).expect_json(2);
}

#[test]
fn text_errors_go_to_standard_error_without_control_sequences() {
    let output = QcfCommand::new(&["cluster", "status", "--dir", "a\x1b[2J\u{9b}b"]).run_text();
    assert_eq!((output.exit_code, output.stdout.as_str()), (Some(2), ""));
    assert_eq!(output.stderr, "error: a\\u{1b}[2J\\u{9b}b holds no cluster\n");
}

#[test]
fn completions_list_the_commands() {
    for shell in ["bash", "zsh", "fish"] {
        let output = QcfCommand::new(&["completions", shell]).run_text();
        assert_eq!(output.exit_code, Some(0));
        assert!(output.stdout.contains("relay-delay-ms"), "{shell}");
    }
}

#[test]
fn plan_trades_anonymity_for_download() {
    let plan = run_qcf(&["plan", "--users", "2000000"]).expect_json(0);
    let get_column = |pointer: &str| -> Vec<u64> {
        let estimates = plan["estimates"].as_array().unwrap().iter();
        estimates.map(|estimate| estimate.pointer(pointer).unwrap().as_u64().unwrap()).collect()
    };
    assert_eq!(get_column("/mailboxes"), [256, 2048, 16_384]);
    assert_eq!(get_column("/users_per_mailbox"), [7813, 977, 122]);
    assert!(get_column("/download_bytes/p99").is_sorted_by(|left, right| left > right));
}
