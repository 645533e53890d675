//! A message counts as listed only once a command has written it.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    process::Stdio,
};

use crate::harness::{TestCluster, wait_until};

const REPORTER: &str = "ada@news.example";

#[test]
fn message_of_a_failed_or_killed_output_is_listed_by_the_next_fetch() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(REPORTER);
    reporter.fetch_notes();
    source.send(REPORTER, "tip");
    for arguments in [&["sync", "--json"][..], &["fetch"], &["watch", "--interval-s", "1"]] {
        let mut command = reporter.build_command(arguments);
        command.0.stdout(File::create("/dev/full").unwrap());
        let mut child = command.0.stderr(Stdio::null()).spawn().unwrap();
        wait_until("the command exits", || child.try_wait().unwrap().is_some());
        assert_eq!(child.wait().unwrap().code(), Some(1), "{arguments:?}");
    }

    // Only its final object would have listed the tip.
    let mut command = reporter.build_command(&["watch", "--interval-s", "1", "--json"]);
    let mut watch = command.0.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(watch.stderr.take().unwrap()).lines();
    let has_tip = lines.any(|line| line.unwrap().ends_with("| tip"));
    watch.kill().unwrap();
    watch.wait().unwrap();
    assert!(has_tip);
    assert_eq!(reporter.fetch_notes(), ["tip"]);
    assert!(reporter.fetch_notes().is_empty());
}
