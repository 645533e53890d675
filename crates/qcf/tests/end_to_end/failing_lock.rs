//! A send needs no open file description locks.

use std::process::Command;

use serde_json::json;

use crate::harness::{TestCluster, run_program};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/failing_lock.c");
const REPORTER: &str = "ada@news.example";

#[test]
fn note_is_sent_or_kept_as_a_draft_without_open_file_description_locks() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    let library = cluster.get_path("failing_lock.so");
    run_program(Command::new("cc").args(["-shared", "-fPIC", SOURCE, "-o"]).arg(&library));
    let run_without_locks = |arguments: &[&str]| {
        source.build_command(arguments).with_variable("LD_PRELOAD", &library).run_json()
    };
    reporter.register(REPORTER);

    let send = run_without_locks(&["send", REPORTER, "--note", "first"]);
    send.expect_json(0);
    assert!(send.stderr.contains("injected EINVAL"), "the library saw no lock: {send:?}");

    run_without_locks(&["send", "ada@news..example", "--note", "second"])
        .expect_error(2, "kept as a draft");
    let draft = run_without_locks(&["outbox"]).expect_json(0)["drafts"][0].take();
    run_without_locks(&["send", REPORTER, "--draft", draft["id"].as_str().unwrap()]).expect_json(0);
    assert_eq!(run_without_locks(&["outbox"]).expect_json(0)["drafts"], json!([]));
    assert_eq!(reporter.fetch_notes(), ["first", "second"]);
}
