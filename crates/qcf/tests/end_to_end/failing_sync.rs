//! A command whose disk fails to sync after a commit reports what has happened.

use std::process::Command;

use crate::harness::{QcfCommand, TestCluster, run_program};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/failing_sync.c");

#[test]
fn command_that_fails_has_changed_no_passphrase_and_sends_nothing() {
    let cluster = TestCluster::launch(4);
    let library = cluster.get_path("failing_sync.so");
    run_program(Command::new("cc").args(["-shared", "-fPIC", SOURCE, "-o"]).arg(&library));
    // Each transaction syncs the directory twice, and only the second sync follows its commit.
    for (first_index, count) in [(1, 1), (1, 1000), (3, 1), (3, 1000)] {
        let add_fault = |command: QcfCommand| {
            command
                .with_variable("LD_PRELOAD", &library)
                .with_variable("FIRST_FAILURE", first_index.to_string())
                .with_variable("FAILURE_COUNT", count.to_string())
        };
        let client = cluster.create_client(&format!("source-{first_index}-{count}"));
        let build_command = |arguments: &[&str], passphrase| {
            client.build_command(arguments).with_variable("QCF_PASSPHRASE", passphrase)
        };
        build_command(&["inbox"], "old").run_json().expect_json(0);

        let send = add_fault(build_command(&["send", "ada@news.example", "--note", "tip"], "old"));
        send.run_json().expect_json(if count == 1 { 0 } else { 1 });
        let outbox = build_command(&["outbox"], "old").run_json().expect_json(0);
        let is_sent =
            outbox["entries"].as_array().unwrap().iter().any(|it| it["outcome"] != "refused");
        assert_eq!(is_sent, count == 1, "{outbox}");

        let change =
            build_command(&["passphrase"], "old").with_variable("QCF_NEW_PASSPHRASE", "new");
        let is_changed = add_fault(change).run_json().exit_code == Some(0);
        build_command(&["inbox"], if is_changed { "new" } else { "old" }).run_json().expect_json(0);

        // No later commit can refuse the stored envelope, so it may leave.
        if (first_index, count) == (3, 1000) {
            let client = cluster.create_client("source");
            client.run(&["inbox"]).expect_json(0);
            let send =
                add_fault(client.build_command(&["send", "ada@news.example", "--note", "tip"]));
            let sent = send.with_variable("FAILS_FILES", "1").run_json().expect_json(4);
            assert_eq!(client.run(&["outbox"]).expect_json(0)["entries"][0]["id"], sent["id"]);
        }
    }
}
