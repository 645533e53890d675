//! Clients whose clock is wrong, through libfaketime.

use std::process::Command;

use qcf::runtime::get_unix_time_ms;
use serde_json::Value;

use crate::harness::{TestClient, TestCluster};

const DAY_S: i64 = 86_400;
/// Debian's, in which the loader expands `$LIB`. The program `faketime` fails if a killed process with
/// its id has left a semaphore.
const LIBRARY_PATH: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";

/// The environment of a process whose wall clock is off by a fixed time.
pub struct WrongClock(pub [(&'static str, String); 3]);

impl WrongClock {
    pub fn new(offset_s: i64) -> Self {
        let variables = [
            ("LD_PRELOAD", LIBRARY_PATH.to_owned()),
            ("FAKETIME", format!("{offset_s:+}")),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1".to_owned()),
        ];
        let time_s: i64 =
            read_output(Command::new("date").arg("+%s").envs(variables.clone())).parse().unwrap();
        let expected_s = (get_unix_time_ms() / 1000) as i64 + offset_s;
        assert!(time_s.abs_diff(expected_s) < 3600, "libfaketime has no effect");
        Self(variables)
    }

    #[track_caller]
    fn run(&self, client: &TestClient, arguments: &[&str]) -> Value {
        let mut command = client.build_command(arguments);
        command.0.envs(self.0.clone());
        command.run_json().expect_json(0)
    }
}

fn read_output(command: &mut Command) -> String {
    let output = command.output().expect("cannot run a program that .ci/install installs");
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

#[test]
fn wrong_clock_fails_nothing_and_erases_no_key_or_cursor() {
    let cluster = TestCluster::launch(4);
    let maildir_root = cluster.get_layout().get_maildir_root();
    for (name, offset_s) in [("slow", -3 * DAY_S), ("fast", 36_525 * DAY_S)] {
        let (clock, address) = (WrongClock::new(offset_s), format!("{name}@news.example"));
        let reporter = cluster.create_client(&format!("{name}-reporter"));
        let source = cluster.create_client(&format!("{name}-source"));
        clock.run(
            &reporter,
            &["register", &address, "--maildir-root", maildir_root.to_str().unwrap()],
        );
        let sent = clock.run(&source, &["send", &address, "--note", "first"]);
        assert_eq!(clock.run(&reporter, &["fetch"])["messages"][1]["note"], "first");

        let id = sent["id"].as_str().unwrap();
        clock.run(&source, &["fetch"]);
        clock.run(&reporter, &["reply", id, "--note", "answer"]);
        assert_eq!(clock.run(&source, &["fetch"])["messages"][0]["note"], "answer");

        source.send(&address, "second");
        let fetched = reporter.run(&["fetch"]).expect_json(0);
        assert!(fetched["mailboxes"][0]["start"].as_u64() > sent["position"].as_u64());
        assert_eq!(fetched["messages"][0]["note"], "second");
    }
}
