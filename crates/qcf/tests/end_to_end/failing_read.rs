//! A command whose disk fails reads does not call the profile damaged, and omits nothing.

use std::{fs, process::Command};

use crate::harness::{TestCluster, run_program};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/failing_read.c");

#[test]
fn one_failed_read_is_not_reported_as_damage() {
    check_failed_reads(&[i32::MAX], false);
}

#[test]
fn repeated_failed_reads_are_not_reported_as_damage() {
    check_failed_reads(&[1, 7], false);
}

#[test]
fn failed_reads_of_a_journal_are_not_reported_as_damage() {
    check_failed_reads(&[1, 2], true);
}

/// Fails each read in turn, and from there on the reads at each of `failure_intervals`.
fn check_failed_reads(failure_intervals: &[i32], has_journal: bool) {
    let cluster = TestCluster::launch(4);
    let (client, library) = (cluster.create_client("source"), cluster.get_path("failing_read.so"));
    run_program(Command::new("cc").args(["-shared", "-fPIC", SOURCE, "-o"]).arg(&library));
    client.send("ada@news.example", "tip");
    for (name, interval) in failure_intervals.iter().flat_map(|it| [("inbox", it), ("outbox", it)])
    {
        let expected = client.run(&[name]).expect_json(0);
        for index in 0.. {
            if has_journal {
                // A kill before the first sync of a commit leaves a journal that starts with zeros.
                fs::write(client.profile.join("profile.db-journal"), [0; 512]).unwrap();
            }
            let command = client.build_command(&[name]).with_variable("LD_PRELOAD", &library);
            let command = command.with_variable("FAILURE_INTERVAL", interval.to_string());
            let output = command.with_variable("FAILED_READ", index.to_string()).run_json();
            match output.exit_code {
                Some(0) => assert_eq!(output.expect_json(0), expected),
                _ => output.expect_error(1, "I/O error"),
            }
            if !output.stderr.contains("injected EIO") {
                assert!(index > 5, "the library saw {index} reads");
                break;
            }
        }
    }
}
