//! A command whose disk fails one read does not call the profile damaged, and omits nothing.

use std::process::Command;

use crate::harness::{TestCluster, run_program};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/failing_read.c");

#[test]
fn one_failed_read_is_not_reported_as_damage() {
    let cluster = TestCluster::launch(4);
    let (client, library) = (cluster.create_client("source"), cluster.get_path("failing_read.so"));
    run_program(Command::new("cc").args(["-shared", "-fPIC", SOURCE, "-o"]).arg(&library));
    client.send("ada@news.example", "tip");
    for name in ["inbox", "outbox"] {
        let expected = client.run(&[name]).expect_json(0);
        for index in 0.. {
            let command = client.build_command(&[name]).with_variable("LD_PRELOAD", &library);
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
